# large-mweb-block-stops-providers: one block of over 16.7 MB stops every provider for good

- **State:** fixed
- **Test:** `crates/provider/tests/rpc.rs::the_largest_block_of_litecoin_can_be_read`
- **Found by:** a model that read the code, and shown by one that tested the core

A reply of the full node could have 32 MiB, which is 16.7 MB of block. With MWEB a block can have about 25 MB. The limit is now 64 MiB. No such block was mined on a real full node.

The case that first showed it passes, with its trigger and without.
