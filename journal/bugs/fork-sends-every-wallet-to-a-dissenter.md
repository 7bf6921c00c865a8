# fork-sends-every-wallet-to-a-dissenter: after a fork, base-coin totals wait while the whole fleet visits one stuck provider

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/annexes.rs::a_fork_sends_no_running_wallet_to_a_dissenter_that_has_indexed_the_others_block`
- **Found by:** a model that played `storm-reorg` with 50,000 modelled nodes

After six blocks were replaced, the p99 of base-coin totals was 3.8 s among 8,000 nodes, where 0.5.0 took 1.7 s. Among 50,000 it was 48 s. No total was wrong, and no release had the bug.

**Cause.** A provider that dissents from every block is stuck one block below the tip. Since 0cdbd0f4 a stuck provider was searched only up to its last block, and relays fetch addenda only for the tip.
So each wallet that lacked two or more blocks visited that provider for its filters' hashes, and its total waited for the answer. The trace of one node among 1,000 showed the visit.

**Fix.** The wallet first asks the swarm for that provider's addendum of the tip. It visits for the earlier blocks only if there is none, or if the swarm takes over 1.5 s.
Relays therefore still can't keep a stuck honest provider from being searched. Among 50,000 nodes that p99 is now 5.2 s.

**Cost.** The search with a stuck provider whose annex names none of the blocks may begin up to 1.8 s later.

**A wrong guess.** The relays' longer patience for several filters was suspected first, and undoing it changed nothing.
