# disk-fills-during-index-build: a provider whose disk fills while it indexes old blocks keeps restored wallets waiting

- **State:** fixed
- **Test:** `crates/provider/src/index/tests.rs::a_disk_that_fills_while_old_blocks_are_indexed_makes_them_count_as_pruned`
- **Found by:** a model that checked the record of a load

This is the rest of [full-provider-disk-freezes-totals](full-provider-disk-freezes-totals.md). A restored wallet had no base-coin total, although two of its three providers were sound.

The parts of a failed merge of old blocks are dropped. Nothing was then due, which counted as success, so the failures never added up and the provider never called itself pruned.
Only a merge that is saved now ends the count. The provider still reads those blocks again meanwhile, since that is how it learns that the disk has room.
