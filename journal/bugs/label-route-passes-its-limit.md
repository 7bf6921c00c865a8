# label-route-passes-its-limit: the label route takes 13 MiB, where the manual says 8

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/labels.rs::an_import_past_the_limit_of_a_file_is_refused`
- **Found by:** a model that tested the clients

**Cause.** Only the command checked the size.

**Fix.** The wallet checks it.
