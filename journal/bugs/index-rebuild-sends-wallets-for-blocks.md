# index-rebuild-sends-wallets-for-blocks: An honest provider's index rebuild sends idle wallets for whole blocks

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/annexes.rs::a_provider_signs_no_ledger_hash_while_it_lacks_index_that_another_has`, `crates/provider/src/index/tests.rs::an_index_is_whole_only_with_a_trie_for_every_part_that_the_full_node_has`
- **Found by:** a model that followed up leads

A provider returned after 500 blocks and rebuilt its index. Idle wallets each downloaded 13 to 18 MB of blocks that they had already searched.

**Cause.** Whole blocks stood in for up to 1,024 blocks of any provider without a commitment.

**Fix.** A provider without its index signs no ledger hash, and so lapses before any whole block is due. [Hearings](../hearings.md) has the rule and its cost.
