# Rests: an attempt to end a jam

**Rests are not in the product.** [The patch](attempts/rests.patch) has their code, rules and tests. They lessen [the jam](bugs/late-heartbeats-jam-the-fleet.md) and don't end it, and they widen a limit of promise 3.

While no timely heartbeat comes in a large network, the cross-check gets three dials and then one for each turn. A node that would need more *rests:* it *sweeps* the providers by datagram every 13 to 26 s, and is unsynced while it misses one. It comes back when it has heard them all, or by a tip round.
Below, "now" means with the patch, and every load is that of 200,000 nodes.

## The problem

When heartbeats were late everywhere, [200,000 nodes](scale.md#two-hundred-thousand-nodes-again) sent 336,000 probes and 157,000 dials a second, and stayed unsynced for minutes.

| A provider on 100 Mbit/s | Serves in a second | So each node may send it one in |
|---|---|---|
| Questions | 26,000 | 7.7 s |
| Dials | 3,000 | 67 s |

A fleet with no relays can therefore stay synced on datagrams, at half of what providers can answer. But it sends its first probes within 2 s, loses most, and dials for each. The gate allows one failed dial in 14 s, which is five times too many.

Those dials can't simply be put off. The provider that a synced node misses may be the only honest one, with its UDP port closed, and [a later dial](turns.md#probes-take-no-turns) kept a node on a stale block for 23 s. So a node that saves a dial must give up being synced.

## The options

| Option | Verdict |
|---|---|
| Probe only a few providers | No. One honest provider's word is enough, but the node does not know whose that is |
| Ration only while providers sign `busy` | No. It would leave a lone node just as it was, but packets that are lost before a provider's line make nobody busy |
| Heartbeats overtake blocks at relays | They do already, since small messages skip the upload queue. They waited in the links |
| Let each served dial release two more | No. The fleet would settle at twice what the doors can serve |
| Hold an open round's dials until they can be paid | No. Its early answers would be old when it ended |
| Rest for 20 to 40 s, and then hold a whole round | Built first. The rounds had no bound, and every mild jam cost a whole rest |
| **Rest until few enough are missing, and pay for the round** | Chosen. Sweeps find out cheaply what a round would cost, and a node whose relays resume needs none |

A swamped provider's door was not changed. The model's serves 2,300 callers a second throughout, and [the real ones' 15 to 50](scale.md#what-kept-it-going) have not been explained.

## One node

In `crates/protocol/tests/rules/jams.rs`, forty nodes get no heartbeats for 210 s, and lose a share of their datagrams and of their dials' first packets, each way. The figures are what one provider would get in a second.

| Lost | Dials before | With the first attempt | Now | Questions, before and now | Synced, before and now | Longest unsynced |
|---|---|---|---|---|---|---|
| A quarter | 8,250 | 560 | 1,460 | 11,900 and 20,000 | 100 and 80% | 49 s |
| Half | 10,600 | 2,260 | 1,360 | 11,300 and 24,700 | 100 and 20% | 86 s |
| Four fifths | 13,900 | 7,450 | 2,830 | 14,000 and 25,000 | 100 and 5% | 110 s |

The first attempt was synced for 32% of the time with a quarter lost. These steps each mended one fault of the chosen design:

| Change | Alone |
|---|---|
| The round after a rest does not wait for relays | A line's return was found within 1.1 s, and not 4.0. It took 2.0 s before rests |
| A provider counts as down only after 20 s | With four fifths lost, 5,590 dials became 3,970, together with a longer pause between tests of UDP. Those whose heartbeats were due first had escaped the ration |
| Rests of up to 100 s in place of 75, and a longer gap between sweeps | 3,970 became 3,030, and 30,500 questions 25,900 |
| A test of UDP only after a datagram is lost | With half lost, 2,250 became 1,390. Between two sweeps, two served dials had passed for a firewall |

## The model

300 nodes stand for the fleet, two providers are dead, and a block comes every minute. Each cell has the range of seeds 1 to 3, before and then with rests. About 3 million of the dials go to the dead providers in any run.

| Every home has | Dials, in millions | The worst 10 s, in thousands a second | The p99 of a block in the jam | And of one just after it |
|---|---|---|---|---|
| 5 kbit/s and a fifth lost, for 90 s | 21 and 11 | 414-440 and 202-215 | 125-137 and 112-124 s | 35-47 and 22-34 s |
| The same for 20 s | 7.5-7.7 and 4.7 | 401-422 and 131-142 | 29-30 and 25-30 s | 9-10 and 5-10 s |
| 20 kbit/s and 13% lost, for 90 s | 9.7-10 and 6.7-7.0 | 115-125 and 66-85 | 80-97 and 55-95 s | 5-13 and 5-6 s |
| 160 kbit/s, a fifth lost, round trips of 600 ms and a full block | 7.2-7.5 and 6.4-6.7 | 101-110 and 85-90 | 96-102 and 96-100 s | 11-13 and 9-10 s |
| A sound line, and relays that are 12 s late for 120 s (600 nodes, one seed, a slightly earlier build) | 12 and 6.0 | 325 and 100 | 40 and 37 s | 11 and 11 s |

No run broke a promise, and the medians differ by 3 s at most, except the last row's 25 and 21 s. Nodes are synced for up to 2 points less of the run. They send about as many questions as before, and in the first row the most that a provider is offered is still 440 Mbit/s.

**We took the model's slow recovery for the jam, and that was wrong.** For 90 s every home had 5 kbit/s, and the old fleet then needed a median of 76 s and up to 160 s. Rests cut that to 26 and 88 s. A trace of the slowest node showed it deaf on a sound line:
the model kept a queue's end from the old speed. With that mended, the old fleet recovers as soon as its relays do. So the model shows the load of a jam, but no jam that keeps itself going, which needs links or cores that nodes share.

## Real processes

1,728 nodes stood for the fleet on eight crowded machines. For 185 s their links were capped at 35 Mbit/s and lost a fifth each way, with a full block and a reorganisation meanwhile. Each build ran once, on the same machines, and none gave a stale or wrong answer.

| | Without rests | With |
|---|---|---|
| Times unsynced for over 120 s, which breaks promise 2 | 340 | **206** |
| Time synced | 65% | 73% |
| Purchases that bought, of 40 | 19 | 25 |
| The reorganisation, p50 and p99 | 98 and 164 s | 72 and 167 s |
| Dials to unheard providers, at most in a second | 123,000 | 41,000 |
| Callers shed | 2.0 million | 0.4 million |

The first probes rose by half, and more questions were shed. On four busy cores, 100 nodes whose relays were 12 s late for 75 s kept every promise either way. Rests cut their dials to unheard providers from 4.1 to 2.8 million, and a second seed with rests had 3.4.

## Why they were left out

A resting node asks only one signer in each window for a tip's header. So a chance split has up to 100 s, and not 2, in which to [hide the honest providers' work](bugs/split-hides-agreed-tip.md#what-remains). They stay noes, and an attacker who can make that split gains more by making it before the probe.
But that is a wider way to a wrong answer, and it did not even buy promise 2.

Either of these would close it:

- An answer carries its tip's header if the question names another tip. That [has since been built](the-jam.md#headers-in-an-answer), for tips that are near.
- The vote takes a side for level with the branch while a rest has kept the node from asking for its header.

## Their other prices

- A node with silent relays on a very lossy line is unsynced for much of the time, though its own dials would have harmed nobody. With a twentieth lost it never is.
- Thirteen providers can feign a jam for a node whose relays bring nothing. If they also withhold blocks, it was unsynced for under 120 s in each of 56 seeds.
- A lone provider that returns with its UDP port closed can take 100 s to be dialled.
- With silent relays, two providers that have just died left a node unsynced for up to 44 s, and for 2 to 7% of five minutes.
- The first probes leave 2 s sooner, so heartbeats that are 3 to 5 s late everywhere now set them off.

## What has no ration

- Any node that gets one timely heartbeat, and a block's poll in the first 13 s of a jam.
- Nodes without UDP, and the first round of a start or a wake. The gate bounds those.
- Visits for blocks and for relays, which take [turns](turns.md) and can fill the doors by themselves, and wallets' lookups.
