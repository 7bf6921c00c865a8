# awake-node-keeps-old-fee-rate: a running node misses a change of the fee rate between blocks

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/annexes.rs::a_node_follows_a_fee_rate_that_changes_between_blocks`
- **Found by:** a model that tested the clients

A provider's full node raised its least fee between two blocks. A running node still paid the old rate, and its payment was refused, while a new node paid the right one. When the estimate fell, an awake maker turned a woken taker away.

**Cause.** The rate travels in the annex, and a node kept only a provider's first annex for each block, because each new digest makes wallets fetch filters.

**Fix.** The node still keeps the first digest, and takes the rate from each later annex of that block. A provider asks its full node every 30 s.
