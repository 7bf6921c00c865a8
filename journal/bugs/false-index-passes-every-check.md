# false-index-passes-every-check: nodes confirmed a wrong balance from a release with one wrong bit in an index

- **State:** fixed
- **Test:** `tests/snapshot.rs::verify_refuses_a_snapshot_that_matches_its_pin_and_contradicts_itself`, `tests/snapshot.rs::no_provider_signs_a_false_release_even_if_it_started_from_that`
- **Found by:** a model that tested the operator's tools

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A release had one wrong bit in its balance index, and hashes that fitted, as a builder's bad memory would leave it. Nodes confirmed 0 KST for an address that held 777.
The providers' digests agreed, and `kestrel snapshot verify` succeeded.

The digest reads the records in order, and so never uses an index or a header. `verify` checked only the hashes.

The check of a ledger against itself now also requires, of each table, that its records are in order, that both indexes are the ones that those records give, and that its headers link up to its block.
It runs before a vote, when a ledger is compared with a later release or a replay, and in `verify`. A vote also checks the release's file if the ledger has absorbed it, since the node may fall back on it.

The work and times in a table's checkpoints are not part of this check. The store checks those that it uses against the headers whenever it opens a snapshot.

**The cost.** Each of those checks reads the tables a second time. A provider's answer to a call for a digest does not.
