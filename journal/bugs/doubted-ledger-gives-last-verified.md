# doubted-ledger-gives-last-verified: a node that is held for its entries gives them as `last_verified`

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/digests.rs::a_node_whose_entries_are_in_doubt_gives_no_last_verified_figures`
- **Found by:** a model that tested the cross-check

A node on a release with a wrong entry refused to confirm, but its refusal had the wrong balance under `last_verified`, tagged with a block.

**Cause.** The hold changed only the reply's state.

**Fix.** `last_verified` is null while the entries are in doubt.

**The cost.** A new node gives no such figures until a provider has vouched for its release.
