# replayed-dissent-costs-honest-brake: a replayed statement makes an honest provider's one retraction count twice

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::a_relay_cannot_make_one_retracted_dissent_count_twice`, which replays within one boot
- **Found by:** a model that tried to break a fix

No release had it. The first fix of [flipping dissents](flipping-dissent-swells-wallet.md) counted a dissent again whenever the latest statement named it, and a statement of an earlier boot with a fast clock can pass for the latest.

**Fix.** That count is gone.
