# largest-mweb-block-is-unreadable: a provider can't read the largest valid Litecoin block

- **State:** fixed
- **Test:** `crates/provider/tests/rpc.rs::the_largest_block_of_litecoin_can_be_read`
- **Found by:** a model that read the code

A reply of the full node could have 32 MiB, which is 16.7 MB of block. With MWEB a block can have about 25 MB. The limit is now 64 MiB.
