# Time takes no vote

[Certificates, notes and one poll](certificates-and-polls.md) have replaced the rules of this page. It records how release 0.6.0 came by them.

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

## Only witnesses outvote the absent

**Problem.** A round took the votes of the providers that it could not reach, and left the earlier signatures of others that were just as far away. Random faults found that
[twice](bugs/lost-backers-outvote-the-one-heard.md), and each fix covered its own seed. A sweep then tried 690 splits in each of three places, with three backers among seven providers.
Each split lasts from 1 to 69 s and leaves one honest provider in reach, with or without one backer. These are the splits after which the node showed the backers' block.

| Rule | Early in a block round | Early in a dissent round | After a block round that all answered |
|---|---|---|---|
| Only the backers' word starts a block round's deadline | 85 | 353 | 310 |
| **The vote counts only the witnesses of each absence** | 0 | 0 | 0 |

The first rule was in the wrong place. A deadline that has started does not stop, and every kind of round makes providers absent, so the question belongs to the vote.

| Other option, not built | Why it lost |
|---|---|
| Call the backers too | Every node would visit them in every slow round |
| Make a provider absent if it is unheard late in the round | Its next heartbeat would end everyone's absence, and a slow honest one would lose its say |
| Hold the round open until those that answered are heard again | Liars could take turns to keep it open |
| Count any signature made after the calls | When a split heals, the backers may be heard first |

A provider that signs every 10 s can miss the 5.5 s between the two calls. If the block needs its vote, that costs a second round. Providers sign every 5 s while they lack a majority, so it happens only when the node reaches fewer of them than they do.
That round calls it, because [waiting for its heartbeat could fail in every round](bugs/rounds-never-find-witnesses.md).

## A witness belongs to one call

**Problem.** Any backer that was heard between a round's two calls was a witness, so [two splits](bugs/two-splits-carry-a-block.md) that each met one call carried a block.
Now the node calls the missing providers when it hears a backer, and only that call makes the witness. These are the runs, of 2,000, that showed an invalid block. Each has three splits, with gaps of 0.8 to 3 s, and relays hide the honest providers' heartbeats.

| Each split leaves in reach | Before | Now |
|---|---|---|
| One honest provider, with no delays | 136 | 0 |
| The same, and a visit takes up to 0.4 s | 140 | 4 |
| One or two honest providers and at most as many backers, drawn afresh | 61 | 3 |

With gaps under 0.8 s, the first two rows now give 0 and 12. The last two rows allow [the cases that remain](bugs/two-splits-carry-a-block.md#what-remains).

A second model drew 2,000 runs of its own for each row, and traced every failure. The rows gave 0, 4 and 1. In those four a gap closed before the answers, and in the last the backers took turns.
With the same one or two backers in reach in every split, 3 runs failed, each because a gap closed 0.1 to 0.6 s before the call.
Of 2,100 runs in which every gap lasted 1.5 s beyond the backers' last word, 139 failed under the old rule and none under the new. Those had no delays, up to three blocks, dissents, and 90 s of splits.

| Other option, not built | Why it lost |
|---|---|
| Call the missing providers at fixed, shorter intervals | A gap can still lie between two calls, and every slow round pays |
| Dial backers and missing providers together, and count only that one call's answers | It would also stop backers that take turns. But 200,000 nodes would dial the few providers that are left, at every block |
| Demand that the statement be under a second old | A slow provider's never is, and a liar can date its own |

**What failed.** The dialler drops a call to a provider whose last visit began under 0.7 s before. So a call for a witness could go into a firewall and take the last call's place, which an older test caught. Those calls now always dial.
We also guessed that a silence round needs no witnesses. But a block that is already held up wins by that round's absences, and it waited for another round.

**The cost** is usually one more dial to each missing provider, in a round that lasts over 3 s, since the calls stop once the witnesses suffice. With 100 modelled nodes and 11 of 14 providers hung or killed, no p99 wait grew.
That run was made before the two mends above. After them, 150 modelled nodes with 8 of 14 providers stopped or cut off had each event's p99 within 0.4 s of the old rule's, on one seed. That for a block's tokens alone, with stopped providers, went from 9.1 to 10.1 s.

Dissenters raise the cost, since more witnesses are then needed. These are one node's dials to each dead provider over ten blocks and ten minutes, in the rule tests' bench with 14 providers.

| Providers | Before | Now |
|---|---|---|
| 1, 6 or 8 hang | 16, 15, 52 | The same |
| 8 or 13 refuse | 46, 46 | 46, 47 |
| 3 hang, and 4 reject the chain | 38 | 55 |
| 3 refuse, and 4 reject the chain | 32 | 70 |

In the last case the node also dials live providers 38 times in place of 9, and its fourth and fifth blocks wait 3.6 s in place of 0.9.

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
