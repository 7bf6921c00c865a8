# The swarm

Figures here are modelled (`kestrel lab model`, seed 1, one run each) and are of the commit named. Today's are in
[docs/performance.md](../docs/performance.md).

**Problem.** In the [baseline](baseline.md) every node takes three copies of each block from the providers, so the wait
grows in step with the fleet. At 1,000 nodes a 6-block reorganisation already took 52 s at p99.

## Slices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How long is a slice? | Always 128 leaves | A size in bytes. A liar could announce another cut of the same block, whose slices check but fit nobody else's |
| How is the depth proved? | An *outline*, fetched once: the coinbase's branch and the last leaf's, which give the depth and the count | The coinbase's branch in every slice, which by arithmetic adds a tenth to a mean block. Or checking slices at a claimed depth, which lets an honest relay pass on a lie |
| Where do uploads queue? | In the machine, paced at the cap, by class | In the sockets, where a new block waits behind every bundle already written |

The first version (9315f89) met most targets at 2,000 nodes, with uncompressed bundles. It missed two:

| p99 | First version | After ff29ec1 | Target |
|---|---|---|---|
| `full-block` | 3.18 s | 2.43 s | 3 s |
| `release-storm`, small | 27.8 s | 14.9 s, with compact bundles | 18 s |
| `wake` | 8.00 s | 5.41 s | 8 s |

## The full block: wrong guesses first

The guess was that leaves queued too long behind each other, or hedged too early. Nothing there mattered:

| Change | p99 | Bytes over bundle bytes |
|---|---|---|
| None | 3.23 s | 1.11 |
| Hedge after 800 ms, not 400 | 3.39 s | 1.07 |
| Twice the window | 3.23 s | 1.12 |
| A window of one slice | 3.36 s | 1.06 |
| At most 36 leaves a relay, not 42 | 3.17 s | 1.11 |

A count of each relay's peers showed the cause. Nodes can dial only relays that came before them, so a quarter of the
relays had 11 leaves or fewer while a quarter had 46 or more, and uploads ranged from 0.4 to 20 MB. Referring leaves to
the less used of two relays had not been enough. Also, the first 15 relays held every place at all 14 providers, so a
block started from 15 nodes and not from 224.

Relays now pass leaves to lighter neighbours, and nodes give up all but two providers once they have relays. Eight in
ten relays then had 26 to 35 leaves, uploads ranged from 10 to 15 MB, and p99 was 2.43 s. A load is only a claim, so a
leaf lets at most half of its relays be chosen this way.

The same count showed 1,543 honest relays dropped as useless over eight mean blocks. A late reply halved a peer's
allowance, which made its next reply late. Any delivery now clears the record.

## The release storm

| History goes first to | p50 | p99 |
|---|---|---|
| The request for the highest block, which needs no claim from the peer | 12.9 s | 27.8 s |
| The same, and waiting nodes visit newer relays | 13.5 s | 33.5 s |
| The longest claimed wait, one turn in 8 round the queue, and balanced leaves | 15.5 s | 18.3 s |
| The same, and an overdue request moves to a prompt peer instead of being repeated (compact bundles from here) | 12.7 s | 15.6 s |
| The same, with 300 KB asked of a peer at once, not 500 | 12.0 s | 14.9 s |

Serving the highest block looked like serving the node furthest on. But a node asks for a window of blocks, so a
newcomer's high blocks beat an old node's last low gaps. Repeating every overdue request sent 15% more bytes, because in
a storm every request is overdue. With no turns round the queue p99 was 14.1 s; they stay, because without them one
peer that lies about its wait takes a relay's whole uplink.

This size hid the cold start, which has [its own record](release-storm.md).

## The reorganisation

At 50,000 nodes p99 was 3.12 s against a target of 3, and the median had grown by a second since 2,000 nodes. Wider
windows made it worse (2.64 s to 2.77 s, at 15,000 nodes). Nodes fetched the seven blocks in order, so the last left the
providers only after the others had, and then crossed the swarm alone. Fetching them together gave 2.56 s, and halving
the windows, which shortens the queue at each hop, 2.48 s. At 50,000 nodes it was then 2.42 s.

## Peers that vanish

There are no pings. With a third of the relays paused, the slowest node took 28.6 s over a block mined 40 s later:
its peers were gone and nothing had told it. Dropping a peer that has not announced a block 8 s after the node showed it
(cac9caa) brought that to 3.3 s, and p99 from 3.1 s to 2.7 s.

## Left as it is

- A node whose relays all vanish at once hears of it only through the next heartbeat or the rescue timer. The slowest
  node over the block during which a third vanished took 9.2 s. [Later runs](home-blocks.md#nodes-and-providers-that-vanish) were far quicker.
- History gets only the uplink that new blocks leave. With 600 nodes and a full block every 2.2 s, nodes that started 6
  blocks behind were ready in 3.3 s at p99; every 1.6 s, in 10.5 s; and every 1.25 s, not until the blocks stopped. A run on
  saturated machines broke the bound on progress in the same way ([scale.md](scale.md)). Fetching overdue recent blocks
  as slices did not help (5.3 s, 12.2 s, and again not until the end), and took availability from the other nodes.

## Dialling in a full swarm

`few-relays` took the model five times the events of other runs, most of them between blocks. A full relay answers with
referrals, so a node that was short of relays never ran out of addresses, and made 12 TLS connections a second for ever. Now
one that has three relays may try 64, and then one every 20 s. At 2,000 nodes and full size the bytes ratio went from 1.25 to
0.82, and the p99 from 3.12 to 3.14 s. A node with fewer than three is not slowed, since it is admitted over the usual cap.

## One refusal for two things

`lab faults --swarm` seeds 7513 and 9696 left nodes stuck for good on a block that a provider had only whole. They asked
for several slices, and the first refusal made them ask for the bundle. The second refusal, already on its way, then ended
that request, and the bundle was thrown away when it came. Slices now have a refusal of their own, `NoSlices`.

## How much a relay remembers

The small `weeks-away` is two days, which the log of 268 MB just held. At full size, 200 nodes that returned after two weeks
took 1,397 s at p99, because only the providers had the older blocks. A weekend is already more than two days, so every Monday
would have been like that. With a log of 2 GB the same run takes 166 s, against a floor of 154 s.

The price is disk, on leaves too. A larger cap for relays alone would spare them, but a node learns that it is a relay only after
it has opened its log, and forgets it at every sleep. That was not built. Relays have since come to keep [shares of all history](history-shares.md) within the same 2 GB.

## Can the tests fail?

56 changes were made by hand, one at a time, to the code for stripes, pushes, payback and the ration, and to the rules for an unsigned
heavier branch and a deep tie. The ration's rule tests were new, and caught all of its 15. Of the others, 21 failed no rule test: most
removed a condition under which a node does nothing, and the tests looked only at what it does. Each now fails one.
