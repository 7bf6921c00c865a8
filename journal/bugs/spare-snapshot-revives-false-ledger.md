# spare-snapshot-revives-false-ledger: a corrected node goes back to its false tables

- **State:** open
- **Test:** `crates/store/tests/store/false_release.rs::a_ledger_that_a_later_release_has_overtaken_never_comes_back`
- **Found by:** a model that tested the operator's tools

A true release overtook a ledger from a false one. After a fork below the release, or damage to its file, the node confirmed the false entries again.

**Cause.** The overtaken tables stayed as a spare, and nothing compared them. The notes of the new release then counted for them too.

**What failed.** Keeping a spare only if it rests on no release cured it, and was undone. A release on a dead branch then cost a sound node its ledger, and
`a_dead_release_that_arrives_in_a_sound_folder_costs_it_nothing` failed.

**What is left to try.** Keep the spare, and drop the new release's notes whenever the ledger goes back to it, so that its entries are compared with the providers' again.
