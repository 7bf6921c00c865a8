# open-takes-no-proxy: a Tor user's first start easily went direct

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_proxy_that_is_named_at_the_first_start_holds_for_every_later_one`
- **Found by:** a model that reviewed 0.6.0

**Cause.** `kestrel open` and `kestrel start` took no `--proxy`, so the settings file had to be written first.

**Fix.** They take it, and save it before the node starts. A flag for one run only was turned down, since the next click on the shortcut would connect directly.
