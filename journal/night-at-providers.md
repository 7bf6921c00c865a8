# What a night costs a provider

The aim was 600 bytes at each provider for a wallet that wakes after 514 blocks, with no relay learning which coins the wallet holds. **It is missed.** A night costs each of 14 providers 2,100 to 3,700 bytes on average, against 11,000 to 15,000 in 0.6.0.

## Where the bytes go

The [datagrams](datagrams.md#a-nap) take 460 bytes at every provider. That leaves 140 each, or 2,000 for the whole roster, and one handshake takes about 5,500. So the aim needs most nights to call no provider at all.

`kestrel lab bench index` gives the call's size for the lab's block and 2,500 keys: 17 KB with one coin, and 40 KB with 20. About 15 KB are for keys that a sketch matches falsely. The rest is for coins, which no sketch covers.

## Options

The first two rows were run. The others are arithmetic on the lab's block of 600 scripts and 2,350 spends. A night's ledger takes about 12.5 MB on the same line.

| Option | From relays | At each provider | What a relay learns |
|---|---|---|---|
| **Sketches of scripts, and buckets from one provider** | 0.6 MB | 2,100 to 3,700 B | How long the wallet was away |
| Every block's own table | 6 MB | 460 B | The same |
| Sketches so fine that one night in seven has a false match, with spends too | 2.9 MB | About 530 B | The same |
| Those sketches, with the spends in 16 slices, of which a wallet takes its coins' | 1.0 MB for one coin, 2.3 MB for 20 | About 530 B | 4 bits of each coin, which is the same on every night |
| Buckets of 8 bits from relays, padded to 32 of the 256 | 0.6 MB for the coins, beside 0.9 MB of fine sketches of scripts | About 490 B | It can rule out seven in eight of the coins that it suspects, and know the wallet again |
| Fewer and larger tables for coins | 0.6 MB | About a fifth less | As now |
| One call in place of ten | 0.6 MB | Under 100 B less. The ten already share one connection | As now |

The fourth and fifth rows tell a relay something of the coins, and its knowledge adds up as those change. The second and third meet the aim, and make every trader wait longer.
In `storm-wake`, whole tables took the median night from 2.3 to 5.3 s, and mobile lines from 11.9 to 17.9 s. Fine sketches would add about a fifth, and the nights' targets are missed already.
On a Monday morning, with 110 nights a second, the chosen way takes about 3 Mbit/s of a provider's 100. So the traders' time is the scarcer thing, and the default stays.

## A crowd

If 200,000 wallets of 20 coins wake at once, their buckets take a calculated 143 s of each provider's ration. A wallet then tried every provider for each table, and again for that table's children, which multiplied the calls.
Now it takes whole tables from relays once three providers have failed to open one table. So the second row serves when providers are short, and the first when they are not. No fleet has been run through that.

The first try gave up one table at a time. With providers that took 20 s to fail, the last table was still being asked for after 36 s, so the wallet now gives up all at once.

## The model

`kestrel lab model scenarios/storm-wake.toml --nodes 1000` ran for three seeds, beside the last commit before the tables. One provider is stopped, one hangs, one hides transactions and one answers no wallet. Figures are seconds.
The model's wallets hold no coins and its old blocks pay no scripts, so they need no buckets. It shows the relays' part only.

| | Filters and lookups | Tables |
|---|---|---|
| A night, median | 2.22, 2.19, 2.21 | 2.13, 2.21, 2.16 |
| The slowest of 50 on cable | 4.0, 5.2, 3.3 | 3.2, **7.1**, **7.2** |
| The slowest of 25 on DSL | 5.3, 5.2, 5.2 | 5.2, 5.0, 5.1 |
| The slowest of 10 on mobile | 13.0, 12.4, 12.3 | 12.2, 12.2, 12.4 |
| Both totals at the outage's first block, median | 38 | 1.9, 1.8, 1.9 |
| The same, 99th percentile | 38 | 3.1, 2.9, 3.3 |
| Both totals at later blocks, 99th percentile | 0.75, 0.72, 0.74 | 0.86, 0.85, 0.82 |

The slowest on cable first took 11 s with the first seed. It was a relay that had woken as a member of the provider that answers no wallet, and gave that provider the time for its whole night twice.
A peer whose call is overtaken now gets only 0.25 s for the next. The first such wait remains, and probably explains the 7 s, which were not traced.
A shorter first wait would send members to other providers whenever their own is merely busy.

## Not tried

Only spends of taproot outputs can be a wallet's own, and most inputs are not. A table that left the others out would make a sketch of spends small. But only an input's witness shows what it spends, so disputes would need blocks with witnesses.
