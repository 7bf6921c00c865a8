# spare-snapshot-revives-false-ledger: a corrected node goes back to its false tables

- **State:** fixed
- **Test:** `crates/store/tests/store/false_release.rs::a_ledger_that_a_later_release_has_overtaken_never_comes_back`
- **Found by:** a model that tested the operator's tools

A true release overtook a ledger from a false one. After a fork below the release, or damage to its file, the node confirmed the false entries again.

**Cause.** The overtaken tables stayed as a spare, and nothing compared them. The notes of the new release then counted for them too.

**Fix.** A spare stays only if it rests on no release. After a fork below the release, other nodes need its undo steps or a replay from the genesis.
