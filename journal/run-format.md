# The format of a run

## The problem

With a proof in place of the bare txids, a mean block still had 26 KB of token transactions and 5.6 KB of proof. A catch-up may take 33 KB for each block in all. That includes about 25 new blocks
in a night's 514, which come as plain bundles. So a run must stay near 27 KB a block.

## Two kinds of traffic

The lab's usual traffic draws each output's owner from a million, and 15% from a few hundred busy ones. Our wallets never do that. They pay to the next key of a ring of 500, they spend their own
change, and a swap has four outputs or five. A generator that has since become `--traffic wallets` imitated them: 200,000 wallets, 256 makers, and 70% swaps. Those shares are assumptions.

## What each change gains

Bytes for each mean block, without its proof or its bare txids. They come from `kestrel lab bench run --load mean --prover-mb 0`, and from scratch switches that turned each list off.

| | Usual traffic, 514 blocks on | The same, 15,000 blocks on | Our wallets' traffic |
|---|---|---|---|
| As in a bundle | 26,070 | 24,940 | 32,300 |
| Positions as gaps, and the run's own headers | −190 | +130 | −150 |
| Range coding | −1,630 | −1,640 | −2,140 |
| Only the run's earlier transactions shared | −80 | −90 | −200 |
| Only its txids shared | −1,520 | −130 | −100 |
| Only its scripts shared | −1,370 | −1,110 | −30 |
| All together | **21,290** | **22,110** | **29,680** |
| With the proof | **26,920** | **27,750** | **35,320** |

The second column's blocks had 200 other transactions, to save time, so about 600 bytes of transactions that are marked by chance are missing from it.

**Shared lists gain little that is real.** We expected them to be the main saving. Txids repeat in the first column only because a young ledger's entries come from a few thousand fan-out transactions. Scripts repeat
only where keys are reused, and even the busiest maker takes more than a run to come round its ring.

**On our wallets' traffic the target is missed, and no encoding can meet it.** Fresh output keys are 18 KB a block, and the txids of inputs are 9.3 KB. All else is 2.4 KB.

## Range coding

The compact form already existed, so a run writes the same bytes, and only sorts them into two streams. Hashes and keys stay raw. The other 3.5 to 4.5 KB a block halve, under odds that are learnt for each field.
A model built for each field's meaning might gain 300 bytes more, by arithmetic, and would be a second encoding to specify.

The coder is 100 lines of our own. Relays rebuild a run from its front and must get the very same bytes, and no compressor promises that from one version to the next.

It costs 7 ms a run, and doubles the time to decode. Removing its branches gained 7%. The 60 KB that it saves take 5 ms on cable and 50 ms on a mobile line, and the decoding runs on another core meanwhile.

Adaptive odds let a few bytes stand for many. By arithmetic, 150 KB could have kept a decoder busy for 1.6 s. So a run may code at most four bytes for each of its own, and a writer pads one that would code more.

## References into the ledger

This study left them out. They have since been built, as [names](names.md).

A token input's txid could be about 5 bytes that the reader looks up in its ledger. We counted the inputs that would qualify: 191 a block in the usual traffic, and 136 in our wallets'. They would save
**5.0 KB and 3.5 KB**. References to owners would save nothing on fresh keys. The price is in every other part:

- A run could be decoded, and so checked, only once the ledger stood at its start. Checks could not run ahead on spare cores, or in the order that runs arrive.
- A relay could not check the old runs of its share, because it has no ledger from that time. Nor could a node whose ledger is in the middle of a span.
- A writer would need the ledger at the span's start, and not only the bundles.

The best design that we found keeps the dropped bytes as a *tail* of the run. Relays hold and check all of it, and a node that catches up skips the tail. The proof's costly steps need only the statement's digest,
so they could still run ahead, and one linear check would wait for the txids. That needs a second way to fetch, check and log a run, and a lookup by short key in the store. The usual traffic is within 5% of 27 KB without it, and
our wallets' would miss it all the same, at 31.8 KB.

What would reach that traffic is a proof that also hides the parts of a token transaction that move only base coin. By arithmetic those are 15 KB a block. It needs a circuit for messages of any length.

## Blocks of uneven size

A proof costs about the same whatever it holds, and holds 65,536 nodes. Thirty even blocks just fit, so real ones often will not. The table has the bytes a block for proofs and for the txids that stay bare. It is
modelled, over 1,500 spans, with 2,140 transactions in the mean block.

| Blocks | Even | Varying by 20% | Exponential, up to 4,850 |
|---|---|---|---|
| Span of 30: a proof for each stretch of blocks that fits | 5,600 | 7,070 | 7,650 |
| The same, and blocks keep their txids where those are shorter | 5,600 | 6,510 | 7,480 |
| **The same, and each proof takes the best set of blocks** | 5,600 | 6,220 | 7,180 |
| That with a span of 24 | 7,000 | 7,000 | 7,100 |
| Of 27 | 6,220 | 6,220 | 6,880 |
| Of 32 | 9,230 | 8,030 | 7,660 |
| Of 60 | 5,600 | 5,850 | 6,490 |
| Of 30, with proofs of half the size | 10,630 | 11,280 | 12,200 |

So uneven blocks cost 0.6 to 1.6 KB more than the lab's. A span of 60 would win up to 0.7 KB of that back, and lose 1.8 KB on a night's 15 further plain blocks.

## Smaller choices

- **A run has its own headers**, at 48 bytes a block. One hash then checks it, so a relay needs no old headers to check its share.
- **The proofs come first**, and the rest follows from them and the bundles. A relay that followed the blocks fetches a fifth of the run.
- **Evidence of a false proof holds the block's whole bundle**, not one transaction and its branch. That adds 90 KB to 310 KB, for a message that should never be sent. In return one comparison covers an omitted, invented or moved
  transaction and a false count or depth, and no rule about branches can frame a true proof.
