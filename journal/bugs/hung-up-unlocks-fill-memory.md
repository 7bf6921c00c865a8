# hung-up-unlocks-fill-memory: unlocks and restores whose callers hang up run without limit

- **State:** fixed
- **Test:** `crates/node/src/wallet/keys.rs::work_keeps_its_turn_after_its_caller_has_hung_up`
- **Found by:** a model that tested the API

The turn to stretch a passphrase belonged to the request, which ends at a hang-up while its work runs on. The work now holds the turn.

The case that first showed it passes, with its trigger and without.
