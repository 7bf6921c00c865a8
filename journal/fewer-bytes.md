# Sending pending transactions ahead of their block

Figures are modelled (`kestrel lab model`, 5,000 nodes, seed 1, one block, one run each).

**Problem.** After the compact encoding, a full block's wait is still nearly all upload time: 590 KB, five times over
for each relay. Most of those transactions sit in mempools before they are mined.

**Trial** (bad9d08). Providers pass on pending token transactions in batches, down the feeds that carry heartbeats.
Nodes pool them, and the block travels as thin slices. Nine tenths of each block's transfers went out from 20 s to 3 s
before it. The trial is kind to the idea in three ways: every node was up for every batch, no pending transaction was
replaced, and nobody lied. It is unkind in one: batches were not compact, and relays got each twice.

| | p50 | p99 | Bytes over bundle bytes |
|---|---|---|---|
| Full block | 1.72 s | 2.29 s | 0.81 |
| Full block, sent ahead | 0.77 s | 1.09 s | 1.20 |
| Mean block | 0.63 s | 0.77 s | 1.12 |
| Mean block, sent ahead | 0.57 s | 0.66 s | 1.26 |

**Choice.** It is not in the product, although it halves a full block's wait.

- A mean block, which is what nodes wait for nearly always, gains 0.1 s and goes over the limit of 1.25 on bytes. Two
  thirds of its bundle is other transactions' ids, which this does not touch.
- Every other byte that a node relays is checked against a header first. A lite node cannot check a pending
  transaction. Batches would need one provider's signature and a rate limit, and with 13 liars most turns would fill that
  limit with junk for the whole fleet.
- Full blocks meet their target without it.

It is the next step if full blocks become the rule: switch it on only while they last, and let the provider whose
batches were last mined keep the turn. Thin slices and the pool, which it needs, are already there for reorganisations.
