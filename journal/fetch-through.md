# Relays fetch the index's objects for their callers

In 0.6.0 a wallet that was over 16 blocks behind asked all 14 providers, and a night cost each of them about 12 KB and a handshake. Relays passed on only the newest filters, by four mechanisms:
digests, addenda for late providers, waypoints for deep forks, and relayed steps for hearings. Now that everything under a root is immutable and named by its hash, one query and one cache do all four jobs.
[The manual](../docs/swarm.md#the-indexs-objects) has the rules.

## What a relay keeps

| Option | Why not |
|---|---|
| Each relay fetches two eras of tables unasked, as first planned | It costs every relay 48 to 206 MB after each long sleep, at the moment when its own wallet and its leaves need the line. By arithmetic a night's sketches are 0.6 MB, and the first caller brings them in anyway |
| A cache on disk | It needs a format, checksums and a rule for full disks, and saves one fetch for each restart |
| **Fetch on demand, into 48 MB of memory** | Chosen. A cold relay needs one more round trip for each level of nodes above the table, once |

## How a caller names an object

By position under a root, a nap could ask for everything before it has the peaks. By hash, the cache needs no rules about forks, and equal tables under different roots are one entry.
We took hashes, and added `tables_from` to the question for the peaks, which gives the nap its one round trip.

A hash alone would let a stranger send made-up names up to the providers through every relay. So a question names a signed root, and a relay fetches only what it can reach from that root by hashes.
We first meant the question to carry the root's signature, so that a relay need not wait for the statement. That costs about 250 bytes a question and a signature check for each stranger, and lets anyone replay years of old roots.
A wait of 2 s for the statement does the same job.

## No circles

A relay that holds a call and merges it with its own fetch can wait for a peer that waits for it. 0.6.0 let a time-out break such circles.

| Option | What was wrong with it |
|---|---|
| A count of hops left, and merge only with a fetch that has fewer | Relays would ask again whenever a caller had fewer hops left than their own fetch, which is the usual case. Each such request brings another copy |
| Never hold a call: reply "not yet", and let callers poll | A new block's table would gain a polling interval at each hop. Interest in an object that nobody has would also keep itself alive round any circle |
| Wait only for the peer that brought the header | It is a tree, but it leads to any provider, and not to the signer of a root that differs |
| Wait only for the peer that brought the root | It leads to the signer. But a node that wakes has its roots by datagram, so a swarm that wakes together has no such tree |
| **Both trees, in a fixed order** | Chosen. A call that has followed the header never follows the root again, so no circle can mix the two. Other peers are asked only for what they hold |

The first test of this, on random swarms, passed with either guard removed, because its relays were too near to the members. Two tests now build each circle by hand.

## Budgets

One budget for all fetching would let a stranger who asks for old blocks deny everybody the new ones. One for each caller would let a liar with many addresses feed a relay ever new roots.
So the newest blocks are charged to the root's signer, since only a signer can make many of those, and older ones to the caller. Whole blocks have their own account, or a stranger could spend an honest provider's with 16 questions.

A fixed limit on waiting calls let 16 addresses shut out everybody else, so the address with the most gives way.

## When to turn to providers

A node that wakes has its roots one round trip after its datagrams, and its relays two or three later. "At once if it has no relay" would have sent every waking wallet to a provider. So a node that is dialling relays gives them 3 s.
