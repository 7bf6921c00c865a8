# Relays fetch the index's objects for their callers

In 0.6.0 a wallet that was over 16 blocks behind asked all 14 providers, and a night cost each of them about 12 KB and a handshake. Relays passed on only the newest filters, by four mechanisms:
digests, addenda for late providers, waypoints for deep forks, and relayed steps for hearings. Now that everything under a root is immutable and named by its hash, one query and one cache do all four jobs.
[The manual](../docs/spec/swarm.md#the-indexs-objects) has the rules.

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

A relay first merged all its callers into one fetch, on the strictest of their routes. A stranger could then ask for the same object by way of the header, and so bar the way to the signer. Each route now has its own fetch, and they share the requests that will do for both.
That doubled the polling for a root that nobody opens, to 740 requests among 12 relays, so the pauses now double.
That showed another flaw: a fetch could fail without ever going back to the one honest relay, which had meanwhile fetched the object. A relay that replies at once is now always asked a second time.

Those requests also showed a demand going round the swarm three times after its caller had left, since a relay that was asked sideways fetched and asked sideways too. Now only a relay's own wallet starts a fetch at a neighbour,
and all other demand flows up the trees, so it must end.

## Budgets

One budget for all fetching would let a stranger who asks for old blocks deny everybody the new ones. One for each caller would let a liar with many addresses feed a relay ever new roots.
So the newest blocks are charged to the root's signer, since only a signer can make many of those, and older ones to the caller. Whole blocks have their own account, or a stranger could spend an honest provider's with 16 questions.

A fixed limit on waiting calls let 16 addresses shut out everybody else, so the address with the most gives way.

## When to turn to providers

A node that wakes has its roots one round trip after its datagrams, and its relays two or three later. "At once if it has no relay" would have sent every waking wallet to a provider. So a node that is dialling relays gives them 3 s.

`crates/messages/src/limits.rs` has the time that each peer gets. A peer whose last call has timed out, or been overtaken by a later one to another peer, gets the shortest.
For a root that most providers have not signed, a leaf begins with the relay that brought it. That count leaves out providers whose roots are 16 blocks old or more.
Signers are asked from a random one on, and for a whole block the other providers follow. The cache drops the least recently used object, but whole blocks go first while they take over half of it.

## Measured

These are development builds, on three cores of a busy machine.

### A provider's bytes

One provider, one relay that had its only place, and three wallets ran as real nodes in one process. Blocks had 140 transfers shaped like wallets' and 2,000 other transactions. The figures are the bodies of wallets' calls, without the transport.

| A leaf that starts after | Calls to its relay | Bytes from it | Calls to the provider | Bytes to and from it |
|---|---|---|---|---|
| 10 blocks | 1 | 101,000 | 0 | 0 |
| 514 blocks, with 1 coin | 9 | 140,000 | 10 | 920 and 2,500 |
| 514 blocks, with 20 coins | 9 | 140,000 | 10 | 1,240 and 32,000 to 33,400 |

The provider sent the relay those objects once, for the first of the three wallets. So a nap costs a provider only its [datagrams](datagrams.md#a-nap), of 460 bytes.
Those blocks pay few scripts, so the sketches matched no key falsely. [A night's whole cost](night-at-providers.md) misses its aim of 600 bytes.

### A new block

`kestrel lab run` played 70 homes and 2 providers through 12 blocks, alternately with the last commit before the tables. These are the seconds until both totals were at the new block, for three seeds.
The runner called every run void, since threads queued for a core, so they show only that nothing is far slower.

| | Median | 99th percentile |
|---|---|---|
| Filters | 0.42, 0.42, 0.42 | 0.78, 0.70, 0.78 |
| Tables | 0.43, 0.45, 0.38 | 0.77, 0.79, 0.73 |
