# proofs-never-reach-other-providers: a provider never hears of another's proofs

- **State:** fixed
- **Test:** `crates/provider/tests/together/runs.rs::a_provider_that_proves_nothing_gets_the_proofs_of_another`
- **Found by:** a model that tested the core

Every provider with the memory proved every span, and the others never served proofs. Hosts told only relays and leaves of their runs. They now tell the providers that they are connected to as well.

The case that first showed it passes, with its trigger and without.
