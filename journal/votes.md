# Time takes no vote

**Problem.** A provider that lacked a block for 45 s, or three blocks for 15 s, lost its vote. That let a node follow one honest provider among 13 that lag. It also turned an honest
provider's silence into consent, whenever it had not seen the block, could not take it yet, had no room to dissent, or had lost its say earlier. One backer then got an invalid block confirmed.

| Option | Verdict |
|---|---|
| Close each door: compare clocks, tell each provider again, lengthen the list | Each rests on the header arriving in time. A provider can also drop a branch from its tree, or be too far behind to fetch it. Not built |
| Drop `late` and `behind` | 13 providers whose statements merely trail would stop every node for 100 blocks. Not built |
| A signed dissent on request | Any visitor could have a provider dissent from a new valid block, and relays would spread that. Not built |
| **Ask the provider about the block, and take the answer on that connection alone** | Kept |

The question rides on the `Hello` and the answer on the `Welcome`, beside the statement for the nonce. So no lost message can pass for consent. The provider's rule is only that it dissents if the block that it signs
does not build on the one asked about. An honest provider therefore never gives up its vote, and needs no header, clock or list for that.

A liar can give the same answer, or none. It then holds blocks back just as it could with a signed dissent, and is barred by the same count of 100 blocks. A real provider whose full node stalls
already signs a dissent after 10 s, so the question changes nothing for it.

A node asks only when the laggards keep a block from winning, so one stale provider draws no visits. It asks once for each spell of lagging, and every 10 s of a provider that keeps its vote.

Three more rules follow from the same idea:

- Absence holds only for blocks that were signed when the round asked.
- A blamed provider can hold a block back.
- Dissenters are weighed against the voters, and not against the whole roster. A tie refuses.

## The price

| Case | Before | Now |
|---|---|---|
| A later block while 11 of 14 providers hang (`providers-vanish`, 100 modelled nodes, p99) | Under its limit of 3 s | 10.3 s. The node stays synced on the block before |
| The same if their dials are refused | No wait | One failed dial each |
| Stalled or lying providers that are exactly half of those in reach | Overruled at a lead of 3 | `conflict` for up to 100 blocks |
| A majority that is blamed | No visits for a block | Each node may call them once for each block |
| The wire | Version 4 | Version 5 |

## What no node can do

These cases remain. In each, two worlds give the node the same bytes and need opposite answers: see [K11](bugs/K11.md) and [K13](bugs/K13.md).

## The check

The random family `silenced` makes honest providers blamed, overruled, just back from a partition, or slow of clock, and then has up to half of the roster back an invalid block.
The backers sign up to 10 rival branches in turn, which fills a list of dissents. 7457b59 failed 65 of 120 seeds of the family's first form, which had no rivals of equal work. The present code fails none of 5,300.
