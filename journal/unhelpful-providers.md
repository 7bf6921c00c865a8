# Providers that are up, and no help

A base-coin total waits for [every provider that the node hears](whole-blocks.md), since any of them may be the only honest one. So one that answered no wallet held every total for ever,
and one that was late met the whole fleet at each block. Both had to end with no provider losing its say.

[Hearings](hearings.md) have since replaced the long searches by whole blocks that the later sections describe.

All waits are single runs of the model with seed 1. They are the median and the 99th percentile, in seconds, until both totals are current. "Before" is an older build, mostly with 200 nodes.

| Change | Scenario and wait | Nodes | Before | After |
|---|---|---|---|---|
| An annex replaces a pending answer | `day-slow6`, a block | 300 | 7.9, 11.5 | 6.1, 6.7 |
| | A reorganisation | 300 | 8.5, 9.2 | 6.2, 6.5 |
| Addenda | `late-provider-collapse`, the block | 2,000 | 2.2, 2.6 | 0.74, 1.18 |
| | | 8,000 | | 0.80, 1.28 |
| | `day-dissent`, a block | 300 | p99 2.0 | 0.23, 0.76 |
| Proven lookups | `day-ignoring`, a nap | 300 | Never | 2.0, 4.0 |
| | A night; `day-good` takes 2.0 and 14.0 | 300 | Never | 2.2, 14.5 |
| | A block | 300 | 90 of 510 never | 0.24, 0.75 |
| | A reorganisation | 300 | 60 of 200 never | 0.77, 1.28 |
| A filter is asked of further signers | Naps of 6 blocks, beside the same liar | 500 | 260 of 350 over 60 | 1.6, 2.7 |

With seed 2, `day-ignoring` had a p99 of 3.6 s for a nap, 14.7 s for a night, and 1.25 s for a block, which misses its 1.2 s.
In `day-good`, none of 300 nodes asked for a proven lookup or a whole block.

## Two kinds of fallback

Both take data from another provider, and check it against what the silent one has signed.

**Filters.** A statement carries the head of a hash chain over 4,096 filters. [The code](attempts/proven-filters.patch) applies to 3ecdc0eb. It fetched one batch at a time after the catch-up, and waited 20 ms a block first,
so its waits overstate the design's cost. One of its tests fails, because it drops a listing that straddles the cursor.

**Lookups with Merkle proofs,** which were chosen. A statement commits to a trie over each part of the index (the format).
These were the measured bytes of one part's opening, for 2,500 keys and 2,350 entries a block. [They have since shrunk.](#a-mondays-openings)

| Blocks in the part | 8 | 64 | 256 | 512 | 4,096 | 32,768 |
|---|---|---|---|---|---|---|
| KB | 96 | 219 | 306 | 351 | 487 | 636 |

| Absence | Filters, at 7.8 KB a block | Their wait | Openings, summed from above | Their wait |
|---|---|---|---|---|
| A nap | 0.15 MB | 3.3, 5.4 | 0.1 to 0.35 MB | 2.0, 4.0 |
| A night | 4 MB | 20, 46 | 0.35 to 0.7 MB | 2.2, 14.5 |
| Three weeks | 224 MB | Not covered | About 5 MB | Not run |
| A restore of two years | 7.8 GB | Not covered | About 22 MB | Not run |

Openings also have counts, so a helper can't omit a transaction, and a deposit needs no whole block. The exception is a count of 15, which means "or more".

A trie for each of the index's own segments was the first idea. A night spans about 12 of those, and each costs a path for every key, so it would have taken 2.4 MB. The newest part was therefore made one trie of up to 504 blocks, built anew every 8.
Parts go by height alone, so neither the time of a merge nor pruning makes honest providers differ.

Tests of the searcher missed one fault, which a run with many short naps found. The last 4 to 16 blocks still go by filters, and a node without relays asked one signer for each. With 13 filters, one nearly always went to the liar.

**Providers' lines can't bear 1,100 arrivals a second with either design.** Fourteen lines at 70% leave 110 KB for each arrival, and plain lookups take 60 KB of a night's. So each provider rations help to 4 MB/s.
By arithmetic, 13 then served about 180 naps or 80 nights a second. A larger crowd waits for its base-coin totals, and tokens and orders go on. [A Monday's rate](large-model-runs.md#a-mondays-wakes) already met the ration.
Only relays have the bandwidth for more, and they would have to keep a night's filters.

A node remembers who ignores wallets only in memory. Saving that would be safe, since it only starts proofs sooner, and would gain a nap 1 s. A night's catch-up already hides that second.

## A Monday's openings

A Monday brings 110 night wakes a second, and [in `storm-wake`](large-model-runs.md#a-mondays-wakes) ten helpers could prove about 75. Parts ended at multiples of 512, so a night nearly always needed two openings.
An opening's size grows only with the logarithm of its part, so the second cost almost as much as the first. Two changes were made.

- **Parts overlap.** The six newest all end at the commitment's last block, so a night takes one opening, a weekend two, and three weeks three.
- **A sketch ends most paths three levels early.** Nearly all keys have no hit. A sketch proves that in about 5 bits for each entry, where a leaf takes 64. Nodes' kinds also take 2 bits each, not a byte.

| Blocks in the part | 32 | 64 | 256 | 512 | 1,024 | 4,096 | 32,768 |
|---|---|---|---|---|---|---|---|
| KB before | | 219 | 306 | 351 | | 487 | 636 |
| KB with sketches (`bytes_of_an_opening_for_2_500_keys`) | 84 | 121 | 197 | 241 | 294 | 374 | 498 |

Summed from that table, a night of 514 blocks that straddled two parts took 657 KB. Overlap alone gives 351 KB, sketches alone 438 KB, and both 241 KB.

The full crowd was too slow for the machine, so the check kept each helper's load: three providers, of which one answers no wallet, and 22 wakes a second for 20 s among 1,500 nodes.
The night straddled two parts, with `snapshot_age_blocks = 770`. These are single runs.

| | Both totals | Tokens alone | Both totals, cable |
|---|---|---|---|
| Before | 13.0, 29.7 | 1.8, 9.6 | 12.9, 29.6 |
| After | 2.1, 9.9 | 1.9, 9.5 | 2.0, 3.5 |

**The limit has moved, and is still there.** By arithmetic, in each second ten helpers prove 165 nights of 9 hours, 135 of up to 18 hours, or 60 weekends.
The change has two costs. Every 8 blocks a provider builds tries over 2,016 blocks, where it averaged 256. A pruned provider commits only to whole parts, so one with 3,000 blocks now covers 1,024.

| Option not taken | Why, by arithmetic |
|---|---|
| A separate trie of sketches | It saves 8%, and only with longer prefixes, which tell providers more |
| Hashes of 12 bytes | They save a fifth, and leave only 96 bits against a forgery |
| Prove a sample of the keys | A liar needs to hide only one |
| Monitors report a provider that answers no wallet | Thirteen liars could then copy its commitment and omit a hit |
| A larger ration | A burst's plain lookups need the rest of the line |
| Relays keep a night's index, of about 5 MB, and open it | This alone grows with the fleet, so it is the one to build next. It shows strangers a wallet's prefixes |
| One polynomial opening for all keys | Perhaps 100 KB, but a helper works through the whole part for each wallet |

## A provider that is down

Relays keep its last commitment, so helpers stand in for it too. That looked like waste, since it will lapse. These are release storms of 300 nodes, on a ledger of 50,000 entries.

| The outage | Helpers stand in for | Lookups, KB | Both totals | Tokens alone |
|---|---|---|---|---|
| One provider, from 1 s before the storm | Any provider, after 1 s | 1,069 | 18.4, 36.1 | 18.3, 35.8 |
| | Only one that is heard | 32 | 43.0, 45.0 | 16.2, 33.0 |
| Four providers, from 69 s before | Either | 26 | 18.6, 35.6 | |

So the guess was wrong twice. The lookups buy a new outage 25 s, and an old outage has none, because the monitors' reports come first. Helpers therefore still stand in.
An unheard provider now gets 5 s and not 1 s, so that the reports also come first from distant monitors.

## The late provider

Promise 1 lets liars hide a payment only after 45 s in which no honest provider with the blocks was heard. So a total needs the late provider's word on the new block, or the whole block, or that wait.

| The provider | Its statement | A visit would bring |
|---|---|---|
| Its ledger trails its full node | Already has the block and its annex | Nothing more |
| Its full node holds the block and has not made it the tip, or its statement is held up. The lab's `stale` and `frozen` lies act so | Lacks the block | The filter |
| Its full node lacks the block | Lacks the block | Nothing |

So a relayed statement does not say all that a visit could. Simply dropping the visit took `late-provider-collapse` to 90 s. Instead the swarm makes the visit: relays merge their callers' questions, and pass on a signed *addendum*.
For one block the late provider got 122 calls from 500 nodes, 175 from 2,000 and 204 from 8,000. Callers are the nodes that had the header from a provider, and providers' places bound those.

**The 1.5 s hold only in the first two rows.** In the third the total stays at the older block until the provider has the new one or lapses, which took 90 s in the model. The same goes for each block of a provider that is always one late, and for a reorganisation.
Monitors shorten that only for a waking node. "I lack the block" can't end the wait: the only honest provider signs just that while 13 quicker liars hide a deposit.
Whole blocks from the swarm would be safe, but they are ten times a bundle, and one slow volunteer would make the whole fleet fetch every one. They were not built.

A relay's "no addendum" is unsigned. If three relays say so, and the node's feeds also withhold that provider's statements, its total waits the 15 s until the node asks directly, where it waited 1.5 s. The other choice was to visit whenever no signed answer comes,
which sends the fleet to every slow provider.

## Frozen providers and held tips

In `home-fleet-outage` a block's base-coin total has a p99 of 33 s. With that scenario's four bad providers and 160 nodes, the blocks at 4, 19 and 34 s took 39, 24 and 9 s, and no later one over 1.3 s.
Without the dead and the hung provider, no block's p99 was over 1.3 s. So the 33 s are only the outage's first 45 s, which promise 1 requires.

The frozen provider did add 0.4 s to each block until it lapsed, since wallets waited 0.3 s for an annex that never came. They now ask for the addendum with the header, if the provider's statements also lack the block before.

| Wait for both totals | Nodes | Before | After | Tokens alone |
|---|---|---|---|---|
| A frozen provider's second block | 160 | 0.68, 1.18 | 0.25, 0.71 | 0.25, 0.58 |
| A block in `day-dissent` with `false-lack` | 300 | 0.69, 2.51 | 0.32, 1.07 | 0.27, 0.72 |
| A nap in the same | 300 | 0.78, 5.66 | 0.83, 5.54 | 0.83, 5.22 |

The nap still misses its 3 s. That wait is [the dissent's hold on KST](false-dissents.md#results), and not the search's.

[Relays also asked each other in a circle](bugs/relays-ask-for-addenda-in-a-circle.md) while a dissent held the tip. It took several tries to shorten that. These are medians for the first held block, whose tokens take 63.5 s.

| Step | Both totals |
|---|---|
| Before | 127 |
| Ask a provider if no peer announced the target before this relay had it, and send retries to other peers | 69.6 |
| Also discount an announcement once the peer has been told another tip | 74.8 |
| Also tell such a peer when the target returns | 64.0 |

The second step made it worse, probably because the out-of-date announcements had mostly pointed the right way. Their real harm was that relays did not announce the returning block to those peers, so no new tree formed.
Those runs had 160 nodes. With 2,000 and seed 3, the first held block still took 72 s against 64, and later ones had no such gap.
The last two steps were then replaced by a simpler one: a node tells every peer when its target steps back. That gave 69 s, so some circles remain until retries break them.

## A commitment of its own, or none

Such a provider is no trouble while it answers. If it does not, the wallet reads whole blocks after 60 to 120 s. One block took 90 and 119 s, with 100 nodes, and each later block waits again.
The wait is long and random because one liar can start this in every wallet at once. At full size the ration would serve only a twentieth of the fleet for each block.

Evidence from one whole block was planned and not built. It needs the liar's signed data for that block, and a liar that signs a bare hash and answers nothing gives none. So it would convict only providers that already answer.
Nor does a hash say in which block two indexes differ. So a silent liar looks like the only honest provider on a failing line, until the wallet has read every block.
It therefore [reads them all](#whole-blocks-without-a-limit). None of these quicker ways was taken:

| Option | What it gives up |
|---|---|
| A provider forfeits if it does not open its commitment in time | An honest one on a bad line loses its say to 13 liars |
| Bisect two commitments down to one block | Each step needs the silent provider's answer. An honest one would have to broadcast its steps, against a majority that need not show it theirs |
| Monitors ask each provider to open its commitment, and report one that won't | A liar answers the monitors alone |
| Monitors pass a wallet's own lookups on, and return the opening or a signed refusal | A restore would take seconds again. It trusts two monitors not to call an honest index silent, shows them wallets' lookups, and sends about 22 MB through them for each restore. It is the one to build next |
| Chain each block's root to the last commitment, so that two statements and one block convict | It misses a liar that signs nothing, skips blocks, or lied before the wallet's first block |

## Whole blocks without a limit

Wallets at first read at most 1,024 blocks whole. An earlier try to lift that limit was taken out again, because one liar could make a laptop download the chain unasked. But the limit let that liar [hold a restore for ever](bugs/false-commitment-holds-long-search.md),
and [the exception for KST](#kst-goes-on-without-it) that eased this gave wrong totals twice. A slow answer is better than either, so the limit and the exception both went. The limit stays on a metered line, whose owner has said that bytes cost money, and where a wallet [goes back for one provider](#going-back-for-one-provider).

| Beside one silent liar with a false commitment | Before | Now |
|---|---|---|
| A restore of 1,100 small blocks at 100 ms a call, in the wallet's tests | KST within 119 s, with a caveat. No base-coin total | Both totals within 119 s |
| The same, if only one helper is honest and it takes 19 s a call | KST within 1,000 s | Within 6,225 s, which is [an open bug](bugs/silent-liar-delays-restored-tokens.md) |
| A restore of two years, by arithmetic | KST in two minutes | 300 GB, which is 21 hours of one helper's whole ration |

**The last row is a real loss.** It also holds beside an honest provider that is still building its index, until that is built. Wallets share the ration, so a crowd takes longer in proportion, and the maintainer's `roster drop` is then the only quick way out.
No run has put a fleet into a long search. By arithmetic, 200,000 refused wallets make 330 calls a second with pauses of ten minutes, where the usual minute would give 3,300.

Lifting the limit was not enough by itself:

- One block at a time takes 110 s for the first row's blocks, so a wallet asks for up to four. It starts again with one after a failure, which a slow line needs.
- A liar that claimed to have pruned one more block at each call started its minute again each time. Its times and its failed openings now stand through such a claim.
- A liar could claim to have its first block again, which takes its search back there. The wallet remembers which blocks it has read whole, until it watches something new or meets a fork. That memory is not saved, so after a restart the wallet reads up to 1,024 of them again, or waits if there are more.

The two further minutes for a provider with no commitment come from the earlier try, whose test required them. They cover a provider's start, and not the building of an index.

## Going back for one provider

The limit was at first lifted for every search, which was a mistake. Every wallet searches its past with a provider that joins, so [an honest newcomer](bugs/newcomer-has-the-chain-read-whole.md) with no index yet would send 200,000 laptops for up to 300 GB each.
That would also use up the ration that short searches need.

The search now remembers the highest that its whole height has been. It reads no whole blocks as a last resort for a provider that is over 1,024 blocks below that mark. The wallet's file has every whole height that was saved, so the mark outlasts a restart with no new record.
A fork or a rescan lowers the mark, since those blocks must then be searched with every provider.

| Other rule | Why it lost |
|---|---|
| Go by the whole height itself | It falls to the newcomer's height as soon as the node hears the newcomer |
| Allow a long search only in a restore or a rescan | One liar would hold the total for ever after a long absence |
| Allow none if any of its blocks was whole before | A liar that was unheard for the last block before a long absence would do the same |

The price is that a liar which joins or returns [holds the base-coin total](bugs/newcomer-has-the-chain-read-whole.md) until it is dropped, as it did under the old limit. It now holds KST too after missed blocks, since the exception below has gone.

## KST goes on without it

This rule is gone. KST waits for missed blocks only because they [may lead to further keys](counted-keys.md#when-kst-waits), so a wallet with its far keys can miss only tokens that lie beyond 10,000 empty keys.
The wallet took that risk, and said so, once a provider had failed its calls for a minute while it trailed by over 1,024 blocks.

The guess was that such a minute shows a bad provider. It [did not](bugs/own-failures-count-as-obstruction.md), even [after a fix](bugs/later-failures-count-as-obstruction.md): the node's own line fails calls in just the same way.

| Other rule | Why it lost |
|---|---|
| Go on once most providers are searched and one has trailed for a minute or two | It was built first. It cut off an honest provider that answered each call in 19 s, since a restore takes many calls |
| Count a failure only if another provider has answered since | Liars answer such calls, so an honest provider's bad minute still gives a wrong total |
| Count only failed calls | A liar answers each call that it has pruned one more block |
| Let tokens count only on the first 10,500 keys, so that no search matters | The heaviest wallets of 0.2.0 would open with a lower total |

## A second model's check

A model that had not written the code removed 12 guards in turn. Older tests noticed seven: the commitment's hash, the root, a closed subtree, the count of 15, a whole block's hash, and an addendum's signature and block.
The tests of the messages and of unhelpful providers missed five, which now have their own: a commitment to a replaced chain, an opening that counts only for its signers, the second reading of a whole block, and an opening's two limits.
It found [one wrong total](bugs/helper-takes-back-whole-block.md) and [one endless wait](bugs/common-false-commitment-holds-search.md). It only read the code for pruning, repairs and restarts, and saw no fault there.
