# N8: a release with the right ledger hash and wrong entries passes by default

- **State:** open
- **Test:** `crates/provider/tests/together/release.rs::a_node_confirms_no_balance_from_a_release_with_the_right_hash_and_wrong_entries`
- **Found by:** a model that read the code

The ledger hash chains each block's changes, so it can't be recomputed from a snapshot, and providers' statements say nothing of a snapshot's entries ([ledger-hash](../ledger-hash.md)). A node that starts from such a release confirms its wrong balances.
`--verify-release` finds it, at the cost of the whole history.

So far: a corrected release now replaces a false one, and a provider that replayed from the genesis keeps its own ledger ([false-release-outlives-its-fix](false-release-outlives-its-fix.md)).

Not tried yet: providers reproduce each release from their own full nodes and sign the pin that they get, and a node confirms nothing while a provider that it hears names another.
That needs a rule for a liar that names a wrong pin, since a node can't settle that dispute without the history.
