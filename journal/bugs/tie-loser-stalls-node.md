# tie-loser-stalls-node: a provider that died on a tie's losing block stalled a node

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_ties_dead_loser_holds_no_later_block_that_nobody_else_opposes`
- **Found by:** a model that tried to break a fix; no release had it

One of three providers hung on the loser of a tie, and died. The others signed the next block, and one of them went down. The node stayed unsynced 40 blocks behind its honest provider.

**Cause.** [A fix](tie-spends-noes-to-withheld-block.md) let that no stand until three blocks had won, and none could win while it stood.

**Fix.** It stands that long only while another provider opposes a later block. A stall beside two such noes is [dead-providers-no-holds-node](dead-providers-no-holds-node.md).
