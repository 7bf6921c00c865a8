# provider-caches-unchecked-block: A full node's passing wrong answer hides a deposit

- **State:** fixed
- **Test:** `crates/provider/tests/rpc.rs::another_block_than_was_asked_for_is_refused`
- **Found by:** a model that tested the core

For 3 s the only provider's full node gave a new block's parent in its place. The wallet's total then lacked that block's deposit. Release 0.5.0 did the same.

**Cause.** The provider cached the answer, and its filter, under the hash that it had asked for.

**Fix.** The one call that reads a block compares the hashes, for all its users.

A fuzz seed's mock gave one block for every hash, and so failed once this was checked. It now gives the blocks that are asked for. A second reader found it as strict.
