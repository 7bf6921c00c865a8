# What an order costs a provider, and how long a buyer waits

## The problem

In `scaled-orders`, where 220 real nodes stand for 200,000 and 1,250 of those buy each second, 156 of 165 orders bought nothing. Nearly all said that no provider had told them whether an offer was unspent.

Hardly a packet was dropped, so the first guess was the lab's scaled cap. But `load.json` showed each sound provider sending 80 to 103 Mbit/s from the first order on, and still 65 to 82 half a minute after the last one.
A shortlist had 32 whole listings, which is about 6 KB. A purchase asked for one in its preview and one in its order, and a line has 10 KB for each order at that rate. Answers then missed their 1.5 s, so the order asked about the coin
apart, and that answer waited behind the shortlists. Each failed try asked for a new shortlist, for 15 s. So the demand was real, and it fed itself.

A real crowd would have shortened the lists, since providers cut them to ten rows once 16 offers are taken in 4 s. A scaled fleet never has such a crowd. But no crowd forms either while every order fails.

## The design

| Change | Why |
|---|---|
| A shortlist has ids, of 12 bytes each | It is under 512 bytes. The node mostly has the listings, since its peers' best rows come sooner than a provider's handshake |
| The node fetches what it lacks from one provider at a time | The same goes for the proofs of recent swaps, of which it got 14 copies |
| An order uses its preview's answers for 1.5 s | That is as long as a provider's word on a coin counted before. It then signs with no further call |
| Providers always vouch for the best offer, and one such word is enough for a preview | In a contested market they vouched only for the drawn ones, so each preview made a second poll |
| Recent swaps are asked for beside the shortlist, and only current providers are awaited | They came after it, and waited 3 s for a hung provider |
| The rest of the book waits for up to 2 s | It shared the buyer's line with the order |
| A recheck of an unmined swap asks two providers | It dialled all 14 every 30 s, and so cost as much as the order had |
| Five busy providers get a new transaction at once | The rest get it if they recover within a minute |
| Providers sign notes of taken offers, which spread with the book | Every open book called a provider each 3 s |

An answer with ids counts only once the node has all that it names, or its provider has replied about the rest. That keeps the old meaning: a counted answer's rows are in the book.
The first version stopped at most answers, and lost one honest list among four empty ones, which had been enough while lists came whole. An order that has no row now also fetches the others' lists.

A liar can name the true rows and sit on them. Asking the next provider after each wait would let seven liars cost seven waits. Asking all after the first would send 14 copies just when lines are slow.
So each overdue fetch lets one more be asked at once, which doubles their number with each wait.

The first version waited up to 3 s for every current provider's swaps, since quick liars could hide the prices that a slow honest one has. One provider that was 6 s slow then took the modelled median of a purchase from 0.24 to 3.23 s.
A preview now gives the rest 250 ms once most have answered, and says so if it goes without one. That gives up something: if most providers lie and the honest ones are slower, the preview can't warn of a far price. So `--yes` [repeats such a preview](bugs/yes-signs-on-hurried-preview.md).
It concerns only a node that has fewer than 25 swaps in its own blocks, and anyone can already [move that median](bugs/N26.md) for a few fees.

| Rejected on paper | Why |
|---|---|
| Name a listing by its entry and version, so that any newer copy serves | A liar could give a bad listing for that entry, and so pass off another provider's row as fetched. A hash can't be answered with anything else |
| Have one provider send its listings whole at once | It costs 6 KB although the node mostly has them, and four times in 14 that provider is bad |
| Ask for recent swaps during every catch-up | Each start would dial all providers, whether or not it trades |
| Keep the connections open while a trader reads | A provider would hold 12,500 idle callers at 1,250 orders a second. So an order that comes over 2 s after its preview costs a second handshake |

## From synced to sent

Traces of real nodes after a nap showed what a purchase still waited for once its node was synced. A round trip from a mobile line to a provider takes 0.14 s.

| The wait | The change |
|---|---|
| A handshake with each provider | An order that is refused during a catch-up shows that the node will trade. The node opens the connections once the headers have come |
| The recent swaps, and the 250 ms for any provider whose packet was lost | They are asked for at that moment too |
| The same again, because providers that lacked the blocks refused, and a refusal is asked again | They now say that they lack them |
| The listings of the drawn offers, which lay beyond the 64 best rows that the node had | With no crowd and no lost race, the draw stays among the best 48 |

These are single runs of a development build, with 44 or 50 real nodes on three cores of a loaded machine. Four lines in ten were mobile, and 26 or 30 nodes woke from a nap and bought. [A patch](attempts/head-start-switches.patch) has the switches and the trace.

| Seconds from synced until the swap leaves | Mobile: median, slowest | Others: median, slowest |
|---|---|---|
| With none of the changes | 0.37, 0.43 | 0.20, 0.26 |
| **With all** | **0.20, 0.22** | **0.13, 0.16** |
| Without the head start | 0.47, 0.63 | 0.17, 0.31 |
| With its connections, but not its swaps | 0.39, 0.48 | 0.17, 0.44 |
| Without the providers' word that they lack the blocks | 0.37, 0.50 | 0.16, 0.40 |
| Without the shallow draw | 0.34, 0.37 | 0.20, 0.24 |

The waits run side by side, so each change gains little until the others are there. What is left is one round trip for the shortlist, and about 50 ms in the lab's polling and a development build.
In so small a network a waking node visits every provider for relays anyway, so these runs understate what the early connections gain, and what they cost the catch-up. The head start also asks for the best rows. These nodes did that already, so its gain was not measured.

The first version dialled as soon as the order came, which put 14 handshakes in front of the request for headers. A look at the book starts nothing: a human takes longer to type than a handshake does, and a reorganisation would have every open page dial all providers.
Asking for the shortlist itself beside the catch-up would save the last round trip. It counts for only 1.5 s and nobody knows when a catch-up will end, so it would be asked two or three times. That was not built.

The same traces showed that the nap itself had a round trip too many. Since a wake begins with datagrams, the headers were asked for only after a relay's welcome. That request now follows the `Hello`. Its gain was not measured alone.

| Release builds, 40 real nodes: p50 and p99 | 7e3ba128 | Now | Target |
|---|---|---|---|
| A nap until ready, on a good day | 1.08, 2.90 s | 1.05, 2.63 s (void) | |
| A nap until bought, on a good day | 1.29, 3.42 s | 1.19, **2.92 s** (void) | 2.4 s |
| A nap until ready, with six providers bad | 2.18, 3.42 s (void) | 2.16, 3.51 s | |
| A nap until bought, with six bad | 2.58, 3.75 s (void) | 2.32, **4.01 s** (void) | 3.6 s |

These are single runs with 16 naps, so each p99 is one node's wait, and only two of the 16 have mobile lines. Both targets are missed, by 1.3 and 2.4 s over the floor of 1.6 s.
Nearly all of that is before the node is ready. On a good day the slow traces had one bundle that came late over a lossy line. With six providers bad, even cable is ready only after 2.16 s. That is probably the wait for the provider that is 2 s slow, but it was not traced.

In the model's `lively-market` with 60 nodes, where 130 buyers read a preview for 3 s, each order cost a provider 3.4 KB in and 3.3 KB out, against the same run with no buyers. A fifth of the calls needed no dial, since so small a network has many members.

## Notes of taken offers

A note is a kind of listing that stands on a place in the roster, so it needs no messages of its own. A subscription through relays would spare nodes that do not look, but some node is always looking, and it would need routes to the providers.

The rule is as before: most name the offer, and none leaves it out. A provider that has seen nothing taken could once say so when asked. It now signs an empty note whenever another names something.
A provider that dies leaves a note that keeps newly taken offers in view for up to two blocks. That errs on the side of showing, and orders don't go by the notes.

A note is signed at most every 2 s, and long ones less often, so that all 14 cost a carrier at most 14 KB a second. At two swaps a second it is under 3 KB by calculation. That is a new cost for relays that do not trade, and it was not measured.

## The providers' check of replacements

A transaction whose coins are free costs one batch of `gettxout`, since the second round has nothing to ask about. A repeat of one that is in the mempool costs five more calls. Rechecks were nearly all of those, and a provider now gets a seventh of them. The check is unchanged.

## Measurements

All are single runs of development builds, on four cores of a loaded machine. "Before" is 9f4f2aee.

### A crowd

| `scaled-orders`, real nodes | Bought | p50, p99 | Bytes for each order at one provider, in and out | Blocks' p50 |
|---|---|---|---|---|
| Before | 9 of 165 | Never | 5,400, and 9,300 on a full line | 2.2 s |
| With ids and the rest, before the notes and before the index's tables. Void | 165 | 0.94, 8.3 s | 6,900 offered and 4,300 served; 3,500 | 2.3 s |
| With the notes and the tables. Void | **90 of 165** | 12.7 s, never | 6,200 offered and 4,900 served; 5,200 | 9.8 s |
| The same with `scale_members = false`. Void | 165 | 0.49, 4.0 s | 3,900; 3,600 | 1.3 s |

The bytes are all that the provider had during the two minutes, divided by the orders. "Void" is the lab's verdict on the host's delays.

**So the scenario as shipped misses its limit.** With scaled members, a block and its table reach them at 13 KB a second. The whole fleet then dials providers for each block, also before any order is placed, and is shed.
The nodes' gates then held their calls for 1,200 s in all, and for none in the other two runs. The notes add to that, since their fixed cost at a provider is multiplied by 909 too. That share was not separated.
Real members have the full line, so we take the last row for the product's. But an order does fail while its node's gate is shut, and the calls of its earlier tries stay queued.

### One buyer

| 40 real nodes: p50 and p99 | Before | After |
|---|---|---|
| Awake until bought, on a good day. Void | 0.52, 0.65 s | 0.24, 0.48 s |
| A nap until bought, on a good day. Void | 1.72, 3.68 s | 1.41, 3.84 s |
| Awake until bought, with six providers bad | 3.50, 4.09 s | 0.49, 0.76 s |
| A nap until bought, with six bad | 5.60, 6.67 s | 2.64, 3.88 s |

There were 15 or 16 purchases in each. The later runs also have the new index. A nap's tail is the wake's own: before, ready alone had a p99 of 2.8 s on the good day, and 3.7 s on the bad one.

An earlier run with six bad had a p99 of 3.24 s, from one purchase before any swap was mined. Providers that lack older blocks refuse to say that there are no swaps, and those refusals probably kept the 250 ms from beginning. They now count.

### Each change alone

These are 80 modelled purchases among 100 nodes, with 2,000 offers and no bad provider. [A patch](attempts/order-switches.patch) for 8caa14c4 switches each change off.

| Without | p50 | p99 | More bytes from a provider, for each purchase |
|---|---|---|---|
| Nothing | 0.24 s | 0.67 s | |
| Ids, with padding in place of the listings | 0.28 s | 1.13 s | 5,800 |
| The preview's answers for its order | 0.39 s | 1.26 s | 440 |
| The word on the best offer | 0.32 s | 1.16 s | None |
| Asking for swaps beside the shortlist | 0.33 s | 1.41 s | None |
| Holding back the rest of the book | 0.24 s | 0.68 s | None |
| All five | 0.56 s | 1.87 s | 12,200 |

Holding back the book gained nothing that this run could show. Most of its nodes are relays, which have the book already.

The model's buyer leaves after its purchase, so it makes no recheck, and no provider was busy. Those two changes are only calculated: a recheck costs a seventh of what it did, and nine of 14 busy providers are spared a submission.
