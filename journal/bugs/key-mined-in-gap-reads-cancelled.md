# key-mined-in-gap-reads-cancelled: previews' keys took coins that pruned blocks may have spent for free ones

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_backup_neither_repeats_a_key_nor_names_a_coin_that_pruned_blocks_may_have_spent`
- **Found by:** a model that tested restored backups on `litecoind`. No release had it

A keyed payment was mined in a block that every provider then pruned. A restored backup that was given the key signed it afresh, and providers refused that. Once cancelled, the item invited its owner to pay again.
A key from another run is now unverifiable if its coin may have been spent in such blocks. That includes a coin that the wallet has never seen, as after a restore from its words.

The choice of a new key's coin had the same blind spot, twice: a second preview and the order after a failed one both preferred such a coin, and were refused. The second also took a coin that another copy's unmined payment had spent.
The test covers the repeat and the second preview. The order after a failed one was checked only on real nodes.
