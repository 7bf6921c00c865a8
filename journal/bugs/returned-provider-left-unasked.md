# returned-provider-left-unasked: a provider that has just returned is not asked again for up to 40 s

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/crowds.rs::a_provider_that_returns_and_that_relays_hide_is_asked_at_every_missed_heartbeat`
- **Found by:** a model that read the dialler

The wait after a dial to a dead provider ran on even if that dial succeeded. If relays then hid the provider's heartbeats, the node asked it directly after 36 to 40 s, where the manual says 15 s.

**Fix.** An answer cuts the wait to 15 s.
