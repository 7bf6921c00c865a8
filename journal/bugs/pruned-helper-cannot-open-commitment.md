# pruned-helper-cannot-open-commitment: Helpers without the blocks before the genesis can't answer for a provider that has them

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::helpers_without_older_parts_answer_for_a_provider_that_no_step_reaches`
- **Found by:** a model that tested the fix of [K7](K7.md), which caused it; no release had it

Two providers had every block since the genesis, and had pruned or were indexing older ones. No call reached the third, which had all. A new wallet's rescan of 300 blocks had no base-coin total for 83 s, where it had taken 1 s.

**Cause.** A commitment is one hash of all its parts, which now include those before the genesis. A helper must have them all to open any.

A hearing gets round that if one of its steps reaches the provider, directly or through a relay: with three relays, one run of that case took 1 s. A helper that has the older blocks can open it too. Otherwise the wallet reads the blocks whole, or the provider lapses.

**Not tried.** A statement could carry a second hash for the older parts. That changes the signed bytes of every statement, and has not been built. K7's fix stays, since that bug gave wrong totals.

**Fix.** The index is now [a tree of tables](../index-tables.md), and each table is named by its own hash. Any host that has one can open it, whatever else it lacks, and relays reach a provider that the wallet can't call.
