# Naming what the node already has

[The protocol](../docs/spec/protocol.md#names) has the format, and [the swarm](../docs/spec/swarm.md#runs) says how runs travel.

## The problem

A catch-up runs at line speed. Three quarters of a proven run were txids and keys, and the reader's ledger held most of those. The targets were 18 KB a block for a whole
catch-up, and 22 KB on wallets' traffic. [An earlier study](run-format.md#references-into-the-ledger) had left references out, because they chain the checks, need an old ledger
at every relay, and let a wrong ledger look like a lying sender.

## One generator of wallets' traffic

There were two. The one that makes a valid chain stayed, and took over the other's three rings used in order, its choice among a wallet's own coins, its spent proceeds and its place for the payload.
Its run has 30,075 bytes a block without the proof. The old ones had 28,854 and 30,026, so the new one is no kinder to that encoding than either.

Two traits are still unreal. A wallet with no coin of its own spends a stranger's unmarked payment, and never spends that change, which is unkind to names. A taker's tokens are drawn from
the whole ledger and are seldom recent, which is kind to names.

## The design

| Question | Choice | Why |
|---|---|---|
| How does a relay check an old run? | The run ends in a glossary, which relays keep | Validity needs no ledger. Runs on disk grow by 4 bytes for each name |
| Who is wrong if the reader's glossary fails? | The edition's hash covers the glossary, and the reader judges only bytes that hash to it | No ledger, damage or collision can convict a sender. The reader fetches the other half instead |
| What is a name? | The top 32 bits of the key by which tables already sort | No new index and no migration. A shorter name would gain 0.1 KB a block, by arithmetic |
| How do checks run ahead? | A name must hold in every ledger of the 90 blocks before the span | A check reads whichever ledger is current, and needs nothing from other checks |
| Who chooses the names? | The prover, at about a bit for each txid and key in the front | Relays need no old ledger and no lookup, and all build one edition |
| Can a relay change them? | The proof's digest covers them | Otherwise a relay could make editions for nothing, and a node fetches each edition apart |

A collision that a stranger grinds is in the prover's ledger too, so that one txid or key is written out. A coin is in no ledger, but its txid can be named by a token output of the same transaction.

**What a liar can still do.** A prover that finishes first can choose no names, or useless ones. Catch-ups then fetch whole runs, as before, with up to an eighth more and one more round trip. Relays cannot tell, since they
have no ledger of that time. A relay that serves false names and refuses their glossary is not convicted, but costs only its own edition.

## Designs that lost

The first four were weighed on paper only.

| Design | Why it lost |
|---|---|
| Each relay chooses names from its own ledger | It would hold 150 blocks of changes or old tables in 12 MB, and would build another edition after each restart |
| Name everything, and let the reader ask for what it lacks | An owner's name is a hash, so each unknown key costs 4 or 5 bytes more: 2.5 KB a block on wallets' traffic. At 4 bytes, about four names a run match falsely |
| Name everything, and send an erasure code of the meanings | No writer needs a ledger, and any reader gains what it can. But it has the same costs, and small groups waste about 1.5 KB a block |
| Positions in the ledger, of 21 bits | Layered tables have no ranks, and a position holds at one height only |
| No lead, or names for the outputs of earlier runs | See the table. Each check would wait for the run before it |

These are the bytes that a reader fetches for a mean block, without the proof's 5,630. The ledger has 2,000,000 entries and is 540 blocks old. [The program](attempts/names-from-earlier-runs.rs) encodes real runs.

| Names come from | Uniform traffic | Wallets' traffic |
|---|---|---|
| Nowhere | 21,290 | 30,072 |
| **The ledger, with a lead of 90 blocks** | **10,425** | **24,744** |
| The ledger just before the span | 10,158 | 23,551 |
| That, and all outputs of the 90 blocks before | 10,129 | 22,959 |
| That, and those of 480 | 10,032 | 22,123 |

We had expected earlier runs to give 3.7 KB on wallets' traffic, and they give 1.4 KB. The lead costs as much there, because makers spend recent change.

## Young and old ledgers

These come from `kestrel lab bench run --load mean --prover-mb 0`, with `--outputs`, `--blocks` and `--traffic`. Each cell has the fetched bytes and the whole run, without the proof.

| Entries, and blocks since the fan-out | Uniform traffic | Wallets' traffic |
|---|---|---|
| 200,000 and 514 | 10,796 of 21,193 | 25,377 of 29,909 |
| 2,000,000 and 514 | 10,394 of 23,177 | 24,762 of 31,154 |
| 2,000,000 and 15,000 | 10,373 of 24,698 | 21,440 of 31,203 |

**Wallets' traffic misses its target.** With the proof, a run alone is 27 to 31 KB. About 17 KB of that is keys that no ledger holds, since each output goes to a fresh key and coin change carries no tokens.
Only fewer outputs can remove those. On uniform traffic, what is left is by arithmetic 4.9 KB of coins' txids, 2 KB of new keys, 1.8 KB of names and 1.7 KB of all else.

## Every byte of a night

These are mean KB for one node, from `kestrel lab model scenarios/home-wake.toml --size full --nodes 500`, with seed 1 and one run each. They count the bytes inside TLS, and no packet's headers.

| | Uniform, before | After | Wallets', before | After |
|---|---|---|---|---|
| Proofs and choices | 2,636 | 2,701 | 2,659 | 2,724 |
| The rest of proven runs | 10,027 | 5,332 | 14,346 | 12,230 |
| Bare runs | 2,457 | 2,457 | 2,712 | 2,712 |
| Bundles | 2,376 | 1,937 | 2,132 | 1,909 |
| Framing, second copies and cancelled pieces | 730 | 461 | 619 | 861 |
| Headers | 44 | 44 | 44 | 44 |
| Statements | 11 | 11 | 11 | 11 |
| Lookups | 26 | 26 | 25 | 25 |
| Handshakes and all else | 48 | 48 | 49 | 49 |
| **KB a block** | **35.3** | **25.1** | **43.5** | **39.6** |
| Slowest wait on cable, DSL and mobile, in seconds | 2.4, 5.8, 16.4 | 2.1, 4.6, 12.6 | 2.9, 7.0, 20.2 | 3.1, 6.5, 18.6 |

**So a night misses 18 KB, and its two ends bound it.** About 50 blocks come without proofs, and take 4.4 MB where proven runs would take 0.8 MB. Without that waste a night would cost 18.2 KB a block.
From reading the code, there are two causes. A node takes no proof within 16 blocks of the tip, and relays that started from the release have no run of its span. A node that starts inside a proven span also fetches that glossary.
[Interim runs](interim-runs.md) have since removed most of that.

## Other catch-ups

These are single modelled runs with names, at full size. In the smaller fleets, p99 is the slowest of 1 to 25 nodes.

| Scenario | Nodes, seed | KB a block | p99 on cable, DSL and mobile | Target |
|---|---|---|---|---|
| `home-wake` | 2,000, 7 | 27.1 | 2.4, 5.1, 12.6 s | 1.8, 3.6, 10 s |
| `home-trade` | 500, 1 | | 2.3, 4.8, 13.1 s, and 2.7, 6.2, 17.1 s before | 2.3, 4.2, 11 s |
| `home-weekend` | 300, 1 | 17.7 | 9.3, 18.3, 53.9 s | 7, 19, 58 s |
| `home-weeks-away` | 300, 1 | 13.6 | 34, 106, 321 s | 45, 145, 420 s |

The first row is of a later build, and its nodes took 3.6 MB of bundles in place of 1.9 MB. That has not been traced. The weekend's slowest cable node had no UDP, and cable's median was 6.0 s.

**The last row flatters names.** The model leaves the unmarked transactions out of all but the last 4,096 blocks. Every coin in the older ones therefore comes from a token transaction, whose txid has a name.
At the weekend's bytes for a run, that row would be about 17 KB, and 42, 133 and 400 s. The model has since been [corrected](interim-runs.md#the-bare-past).

On real processes with real proofs, four of 20 nodes returned after 360 blocks, and received 23.0 KB a block before and 14.5 KB after. That world had 200,000 entries, and only 100 other transactions
in a block, to shorten the proving. The machine was saturated, so its waits say nothing. On the folders that the build without names had made, the build with names served and took their runs, at 22.7 KB a block.

## What it costs the processor

A mean run has 13,300 names. The times are those of one thread's CPU in a release build, with 2,000,000 entries, on a saturated machine.

| | ms a run |
|---|---|
| Looking up one name after another | 22 to 28 |
| Fetching the buckets and records of 64 names together | 11 to 16 |
| Choosing the names, at the prover | 34 to 51 |

We had guessed 6 ms. Three quarters of the time is the search of the tables, which waits for memory. So names add 0.4 to 0.5 ms a block, on the checks' threads, against a target of 1 ms for everything.
These reads check no page, because the edition's hash catches any damage. They also touch the owners' balances, which a replay does not. On a cold disk that is up to 40 MB more to read, and it has not been measured.

## What failed

Putting the body in 10 parts in place of 26 first raised the limit on a part to 4.2 MB. The test of editions that are never completed then held over 70 MB. The limit is back where it was, and a run
whose parts would exceed it is cut as if it had no glossary.
