# false-index-passes-every-check: nodes confirmed a wrong balance from a release with one wrong bit in an index

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/flaws.rs::a_node_confirms_nothing_from_a_release_with_a_false_index_header_or_order`, `crates/provider/tests/together/release/flaws.rs::a_release_with_a_false_index_takes_no_credit_from_a_ledger_with_the_same_records`, `crates/provider/tests/together/release/flaws.rs::a_node_checks_the_index_of_a_release_that_its_own_tables_have_absorbed`, `tests/snapshot.rs::verify_refuses_a_snapshot_that_matches_its_pin_and_contradicts_itself`, `crates/store/tests/store/format.rs::no_table_of_an_earlier_release_is_found_to_contradict_itself`
- **Found by:** a model that tested the operator's tools

A release had one wrong bit in its balance index, and hashes that fitted, as a builder's bad memory would leave it. Nodes confirmed 0 KST for an address that held 777.
The providers' digests agreed, and `kestrel snapshot verify` succeeded.

The digest reads the records in order, and so never uses an index or a header. `verify` checked only the hashes.

The check of a ledger against itself now also requires, of each table, that its records are in order, that both indexes are the ones that those records give, and that its headers link up to its block.
It runs before a vote, when a ledger is compared with a later release or a replay, and in `verify`. A vote also checks the release's file if the ledger has absorbed it, since the node may fall back on it.

The work and times in a table's checkpoints are not part of this check. The store checks those that it uses against the headers whenever it opens a snapshot.

**The cost.** Each of those checks reads the tables a second time. A provider's answer to a call for a digest does not.
