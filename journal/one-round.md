# One round, and a cross-check that owns its state

**Problem.** Five faults were reproduced on 5b2e521, and 34,000 random seeds had missed them all.

| Fault | Cause |
|---|---|
| A laptop woke and confirmed a block 8 behind | The wait ended after 1.5 s, whoever had answered |
| One liar kept every starting node unsynced | The wait also needed each signed block's header, and each new statement restarted that timer |
| A new node was synced on a tip 100 minutes old, and an unconfirmed header restarted the quiet timer | The timer ran from the node's own last new target, and header times had 2 hours of slack |
| One provider beat 13 dissenters | A lead of 6 overruled any number of them |
| A repaired provider stayed blamed for up to an hour | That was the longest term |

The first two had one root. A start, a return from silence and the roll call each had a wait of their own, with flags in the dialler and
the review, and each had been patched seed by seed ([cross-check.md](cross-check.md)).

## The round

Every provider that might be current has a vote, and a silent one votes for no new block. Silence costs the vote only when a round's deadline
passes. That one rule replaced the margin, the second median over fresh providers, the rule of being outlasted, and the test for the node's own outage.
`Round::decide` is a pure function of the time and a tally, and a provider that has answered stays answered.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When does a round dial? | After relays have had 3 s, except at a start | At once. A provider that gets a block a second before the others would then send 200,000 nodes to the other 13. Not built |
| How does a node know that it was not the one cut off? | Some provider must be heard to sign after the nonces went | Asking a provider that has answered too. Three survivors would get the whole fleet. Not built |
| Where does that statement come from in time? | Providers sign every 5 s while most of the roster is not with them, and a relay in a round passes heartbeats on at once | The usual heartbeat. It is signed 10 s after the block, so by arithmetic the wait would be over 12 s |
| Is a closed connection an answer? | No. It only spares the 1.5 s when most agree | An overloaded provider sheds visits, and a fast minority would then end the round |
| Does a round wait for a block? | It also opens when half of the voters are overdue | With rounds for blocks alone, the first block after a long silence would still pay 10 s |
| Does a round about a dissent end when the dissent is withdrawn? | No | It did at first. With most providers gone, one liar could then restart it for ever |
| What if an absent provider returns? | All absent ones are awaited again | Only that one. The first few to be heard after a partition would be the majority |

Modelled at 20,000 nodes, p99, one seed each:

| | 5b2e521 | With the round | Target |
|---|---|---|---|
| The first block after 11 providers vanish (`providers-gone`) | 23.8 s | 10.4 s | 12 s |
| The next block. An ordinary one took 0.90 s on 5b2e521 | 2.17 s | 1.00 s | Nothing extra |
| The return after an outage, with providers' lines cut to 10 Mbit/s | 5.3 s | 1.9 s | 5 s |

On full lines, 20,000 nodes are too few to show the outage's cost: 5b2e521 took 1.3 s there, against 14 s at 200,000. A tenth of the line
gives each provider the load of the whole fleet. The gain is that nobody dials while relays bring provably fresh statements.

**The price.** The roll call asked absent providers before each block, and so noticed a majority that had come back a moment before. A node
that does not wait cannot. With the checker unchanged, 1 of 5,000 `--contested` seeds failed in that way (702948): two providers came back
from a partition between the nonces and the deadline. The checker now counts a provider that was cut off for 7 s or more only after 35 s, the
longest wait until a node dials it again. That is one new allowance. It does not apply to overruling a dissent, before which a node does ask again.
The other choice was to keep 1.5 s on every block for as long as most providers are gone.

## A majority's dissent

The count of blocks in conflict is per provider, so that one majority's past cannot be charged to another's members. Only work off the disputed
branch counts for the dissenters, or liars could stay alive by following that branch three blocks behind. Blocks from before a node's start count,
since they cost the same work. The first version kept the count in memory, which let a lying majority hold up any laptop that is never on for 100
blocks. It is now saved beside the blame.

The babbling liar then found a stall that 5b2e521 had too (`lone-babbler` seeds 17, 615 and 1751). One dissent from the tip cut the chain at a
block whose hash nobody had signed lately, so a waking node could confirm nothing. The node now replays the disputed blocks in that case alone.
Always replaying them would be simpler, and would cost the fleet a rollback for each invalid block.

## The age of a tip

| Option | Verdict |
|---|---|
| The median time of the last 11 headers | It stays old for several blocks after a real pause. Not built |
| The providers' clocks alone | Frozen providers can sign any time, and 13 with fast clocks would stop every node. Not built |
| **The latest time of the newest 3 headers, by the node's clock, with 60 s of slack** | Kept. The providers' clocks decide only for a block that arrives while the node watches, or when the node's clock is behind the header |

More slack would lengthen the time in which a restart turns an unsynced node into a synced one. With 60 s, that time is a minute.

## What a second reading found

A model that had not written the code probed it, and six of its tests failed. A liar that answered a wake first could roll the ledger back to an
old orphan, because its dissent held at any depth until the others were heard. One provider's slow clock could vouch for old blocks. A live majority
gained nothing once the fork point had left memory. One provider that gossiped and answered no nonce brought all the absent back at each block. A liar that withdrew each
dissent just in time was never overruled. Each now has its test.

Two of 3,000 later `--contested` seeds met limits that 5b2e521 had too. In 2000382 both honest providers counted as late, so the backer alone was current. At
first a dissent cleared a provider's lateness, which covered the second invalid branch of that seed but not a first one. Then the count of habitual
lateness went altogether. A block needs only most of the voters, so a slow minority never cost any time, and the count mattered only when half or more were slow.
That is just when it let the quick ones outvote them. A slow majority now sets the pace, as it already could by being late for every other block. In 2002045 the node delayed its own messages
to half of its peers by 8 s, so two honest providers missed the deadline. That seed then passed by chance, and its kind came again in 41010093. We took both for a limit of any node, and that was wrong.
The trace showed the node hanging up on its visits after 8 s, which was the time-out for a greeting, while the round had 2 s left and the answers were half a second away.
A connected visit now lasts as long as the round, and the checker is unchanged. Giving a dial that has not connected the same 10 s failed: a node that woke offline then found the network 2 s later.

## The deadline doubles on evidence

Two of 8,000 `laggards` seeds confirmed a stale minority's tip at the deadline. In 21000401, sleeps too short to be noticed broke the node's dials twice,
so it was online for only a few of the 10 s. In 21003457 it dropped a request for headers by redialling. Both nodes held signed statements of far higher blocks from the
providers that they were about to give up on. Such a statement proves nothing, since its header has not come, but it can make a node wait. If the minority that answered and
the signers of higher blocks are most of the roster, the round now gets 20 s. One liar among providers that answer can't cause that, and 13 can't make it longer.
Restarting the round when all connections break at once was the other option. A liar whose connection is the only one could do that for ever.

## Relays can't answer for a provider with no anchor

After a crowd, a node had been greeted by only 7 of 14 providers. A block then waited 3 s for relays whose statements it could not date, and the crowd's test failed with 5.95 s
against 5. A round now sends its nonces at once if the answered and the anchored providers are not most of the roster.

## Counts

| | 5b2e521 | Now |
|---|---|---|
| Waits for missing providers | 3 | 1 |
| Deadlines in them | 8: 1.5 s and 15 s from a start, 1.5 s from the last nonce, 5 s for headers, 0.3 s and 1.5 s in the roll call, 20 s fresh, 25 s outlasted | 4: 1.5 s, 3 s, 10 s, and 5 s for a late first answer |
| Their flags in the dialler | 3 | 1, which only sends the first nonces |
| Constants for freshness and the cross-check | 32, of which 23 are durations | 32, of which 21 are durations |
| `Machine`'s fields for the cross-check | 5 | 2 |
| `Machine`'s methods in `check/` and `sync/review.rs` | 13 | 8, which only pass things on |

Four durations went, two of them by sharing a constant with a wait of the same purpose. One came for the round's deadline, and three constants for the two new rules. The code grew from about 1,200 lines to 2,100.

## The checkers

They lost four allowances: a lead of 6 against an honest majority, blame beyond 10 minutes, 20 s of old blocks after a wake, and a node that
delays its own messages by 1.5 to 7 s. They gained a rule on the age of the shown block, and the one allowance above.
