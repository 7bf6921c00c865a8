# new-provider-spins-on-proven-run: a provider that is not in the roster spins and never syncs

- **State:** fixed
- **Test:** `crates/provider/tests/together/runs.rs::a_provider_that_is_not_in_the_roster_catches_up_past_a_proven_run`
- **Found by:** a model that tested the core

A volunteer's provider stopped under the first proven run, and used a whole core. The machine went by the role and fetched the proof. The worker went by the key and refused to replay it.

`Config::replays_proofs` now decides for both, so a process with a provider's key that is outside the roster fetches no proofs. That covers one that was dropped from the roster too. It costs that process the bytes of bare runs.

The case that first showed it passes, with its trigger and without.
