# Finding base coin after an absence

## The problem

A wallet read one [filter](wallet-filters.md) for each block, and began only once the ledger was ready. After a night of 510 blocks, real nodes showed
tokens after 6 to 7 s and base coin after 17 to 18 s. A restore of two years fetched 16 GB, so it took a height from its owner, and too late a height could
hide coin. The aim was base coin within half a second of the ledger, on 3 KB a block, and a restore in about a minute.

## Two designs

Both were measured for a wallet of 2,500 keys. The machine was saturated, so the times are upper bounds. The byte counts are exact.

**Coarse filters over runs.** One Golomb-coded set covers a run, with fewer bits for each item, and a wallet that matches it goes on to the fine filters.
Commit 7d1139a has the filter and its measurement, in `crates/provider/src/index/runs.rs`. It was not built into a node. Every output counts here as if it were
taproot, since the real blocks are older than its use. The table has bytes for each block, false matches included, at the best width of those tried.

| Blocks | Scripts and spends: fine | Coarse | Scripts alone: fine | Coarse |
|---|---|---|---|---|
| 702861 | 32,308 | 27,868 | 15,153 | 13,525 |
| 481829 | 26,524 | 22,215 | 12,714 | 10,712 |
| A run of 20 generated mean blocks | 7,761 | 6,422 | 1,574 | 1,326 |

It saves 11 to 17%. A wallet tests 2,500 keys, so below 14 bits the false matches cost more than the bits save. A longer run helps only where items repeat.
Spends never do. Only the generated scripts, which a few owners share, come under 3 KB, and such a filter would miss every spend that leaves no change.

**Lookups by prefix.** The provider keeps an index of 44-bit fingerprints. The wallet sends the first 24 to 30 bits of its own, and gets every entry that
begins so. These figures are from an index of 75,536 blocks of 5,000 random entries, in the page cache, as the median of nine wallets
(`crates/provider/src/index/measure.rs`).

| Blocks | Up, to each provider | Down | Strangers' hits | Provider's time | Bytes a block, for 14 providers |
|---|---|---|---|---|---|
| 514 | 5,188 | 4,343 | 401 | 7 ms | 260 |
| 3,600 | 6,310 | 7,111 | 658 | 45 ms | 52 |
| 28,800 | 7,331 | 7,300 | 675 | 65 ms | 7 |
| 65,536, one page of a restore | 7,441 | 8,159 | 773 | 40 ms | 3 |

Each transaction adds one proof of 1.1 to 2.7 KB, from one provider, which spends 2 to 9 ms on it beside its full node's time. The tags that this replaces brought
15 to 37 KB from every provider. The real blocks have 6,517 and 5,246 entries, and a generated mean block has 2,350.

| By arithmetic | Coarse filters | Lookups |
|---|---|---|
| A restore of a million blocks | 6 to 28 GB | 3.5 MB and the proofs. A 2 Mbit/s uplink sends its part in 7 s |
| A provider, when 20,000 wallets wake in ten minutes | Nothing, if relays held the filters | 1.4 Mbit/s in, 1.2 Mbit/s out, and a quarter of a core |
| A provider, if 200,000 wallets used it for each new block | The same | 130 Mbit/s in |
| A provider's disk, for a million blocks | 6 to 25 GB | 19 to 53 GB |
| What providers learn | The transactions that match | Those, and prefixes by which they can recognise the wallet again |

So lookups serve a wallet that is over 16 blocks behind, and relayed filters serve the rest. Privacy is the price. Short prefixes hide unused keys among
strangers' outputs, but a request for a proof names its transaction in either design.

## Choices within it

**Hits have counts.** A provider's hit needs no proof if the wallet already has that many transactions with that fingerprint in that block. So 14 providers cost
one proof, and a liar that shows one of two payments to an address hides nothing. A provider that can't prove its own hit has failed, which ends a flood of hits.

**Spends are indexed by outpoint.** Indexing the spent script would save a round trip, but the provider would need every unspent taproot output. Instead the wallet asks
again about the outputs that it has just found. It reads them from proofs that it can't verify yet, and takes nothing in until the ledger has their blocks.

**Segments of our own.** A lookup selects by prefix and by height. A key-value store orders by one of them, so either a night would scan two years, or a restore would seek
in every bucket of heights. Sorted runs that merge by eights do both, and they use the `Disk` on which the tests cut the power. No library was measured.

**The height of a restore is ignored.** Searching from it first would show no total sooner. The checks that once had to bear it out are gone.

**Pruned providers are asked again**, with an empty lookup, at intervals that double up to ten minutes. If another provider had the blocks, only the returning one goes
back, so that a liar can't force rescans by pretending to prune.

**Relays now fetch filters** as they do digests. Before, a relay had one only if its own wallet had been quicker than the caller.

## What went wrong

- The wallet kept its ancestors at depths 0, 1, 2, 4 and 16, so a reorganisation of 6 set the search back by 17 blocks. The whole fleet would have sent
  lookups at once. A test that counts lookups found it, and the trail is now dense to depth 8.
- The first tests of liars passed with the guards taken out. Their deposits were token transactions, which the replay found anyway.
- At first a call that failed during the catch-up took the provider's say, so a full line could have left the last word to liars.

## With real processes

Twelve nodes slept through 510 blocks, and a client polled their status and their wallets' balances. The machine's 32 cores had a load of 130 to 490, which stretches every figure.

| Build | Nodes, and wallets | Tokens | Base coin after the tokens |
|---|---|---|---|
| 5b2e521 | 120 and 120 | 7.8 to 10.0 s | 33 to 35 s |
| 7d1139a | 120 and 120 | 22 to 24 s | 6.9 to 8.4 s |
| 7d1139a | 60 and 12 | 5.5 to 7.5 s | 0.05 s at most |
| With failures during the catch-up forgiven | 120 and 120 | 20 to 23 s | 0.12 s at most |

Each row is one run. The second row's delay was probably from early calls that failed, but no trace shows that. The ledger was also slower than 5b2e521's at 120 nodes.
Wallets are not the cause, since a shorter run with none took up to 28 s. The load, and other changes since that release, have not been told apart.

In the model's home world, at 2,000 nodes whose wallets are empty, the wallet adds nothing visible to a wake. It adds 0.2 s to the median wait for a mean block, and 0.5 s for a full one.

## A restore of two years

A restore asks for 16 pages of 65,536 blocks, one after the other. No provider can keep 40 GB of index in memory, so the time is its disk's.

| One page of a 3 GB index, three wallets each | Time |
|---|---|
| In the page cache | 6 ms |
| From a cold virtual disk | 2.4 to 3.3 s |
| The same, with the system told that reads are random | 0.64 to 0.68 s |

The system was reading 8 MB around each page that a lookup touched, and so the whole file. Only the largest segments get the advice, since the others are merged by reading them through.

`two_years.rs` plays the product's search over a million blocks with 475 transactions, half of them spends with no change, and 14 providers that take those times. It is in simulated
time, and leaves out the wallet's own processor time and the far keys.

It takes 18 s on cable and 28 s on a mobile line. With 1.5 s for a page it took 31 and 41 s, so without the advice a restore would take about a minute.

The wallet's searched height moves with each page, so the bar of `wallet restore` and the page's have 16 steps.

## A dead provider

After a wake, a provider that the node had not heard held base coin back until 5 s after the first lookups, which is later than a night's ledger on cable. A shorter wait for every silent
provider would have let quick liars beat a far honest one. But relays pass on every provider's newest statement, even one that the node can't yet date. So the wait is 1.5 s only if most providers
are heard, and nobody has a statement from this one for the last three blocks. A provider that died in the last three minutes still costs the 5 s.

## A provider's load with 200,000 active wallets

This is arithmetic, from the sizes above. New blocks cost a provider nothing for each wallet, since filters and their hashes pass through relays.

| Cause | Calls a second, at each provider | Mbit/s, the busier way | Its own time |
|---|---|---|---|
| False matches in filters: 2,500 keys at one in 784,931, which is 640 wallets for each block | 10 | 0.2 | The block is cached |
| 20,000 wallets wake in ten minutes | 33 | 2.0 | A quarter of a core |
| One restore every 10 s | 3 | 0.1 | One of its four turns at the disk |

So a provider's line stays under 3% full. Its disk sets the limit, at about 30,000 restores a day.

## What comes next

Sorted entries would fit in about 4.5 bytes each, where they take 8.
