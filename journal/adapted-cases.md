# Outside reproductions that the product's changes broke

## After the last sure block

A model ran 280 of the 283 fixed cases on a debug build of about 2eb4b2e1, and left out the three that run a scaled fleet. Of these, 273 passed, and two are stated limits that fail on 0.7.0 too. [Adapted copies](attempts/adapted-cases-after-0.7.0.patch) of the other five pass.

| Case | Why the original no longer passes |
|---|---|
| payees-deposit-replaces-lists-part | It takes the new warning of a repeated payment for a split list |
| large-mempool-hides-keyed-order | The wallet now notices that its folder was swapped |
| lapsing-provider-holds-coin-total, returning-provider-holds-coin-total | No long gap is read whole. Without monitors the total waits, and the copies check `found`. That is the design's cost, and these copies demand less |
| downloading-full-node-refuses-swaps | Two providers of three have no full node, so the total waits. The copy checks `found_at`, and demands less too |

The same patch adapts two cases of 0.7.0's bugs. Both copies fail on 0.7.0 and pass on ac6b2fbd. That of sweep-takes-uncertified-deposits waits for `found`, since two providers of three are down. That of flipping-dissent-swells-wallet mines a block after the flips, since the node stays a block back until then.

## Wire 7

A model ran 259 of the 262 outside reproductions on a release build of 5e815066, eight at a time. It left out the three that run a scaled fleet, and did not run the record under faults or any control.
On the first run, 251 passed, seven failed and one broke in its set-up. That one passes once it is adapted.

| Case | Result | Why |
|---|---|---|
| disk-image-pays-bare-key-twice, dropped-provider-costs-upgrade-its-ledger, fast-blocks-unsync-beside-honest-providers, restore-misses-coin-before-genesis, split-repeats-change-address | Fail | Their bugs were open at that commit |
| killed-build-spoils-last-release | Fails | After the kill, `verify` says that the undo data has the wrong length. It passes after another build. This model did not trace it: see [the bug](bugs/killed-build-spoils-last-release.md) |
| hung-provider-delays-start | Failed once | It took 3.6 s and allows 3, on 32 cores with a load of 300 to 730. Eight more runs took 0.5 to 0.7 s. In a variant with many traders, 74 starts took at most 0.6 s, and 0.5.0 takes 0.5 s. A stall of the machine is likely, but not shown: the case keeps no logs |
| postdated-dissents-are-never-false | Broke, and passes as adapted | See below |

Six cases pass although their bugs were open at that commit, so they do not show what remains of them: batched-deposit-cannot-place-limit-order, copy-replaces-acknowledged-payment, cut-preview-key-pays-twice, equal-payments-both-read-final, hidden-deposit-total-has-no-caveat and sleep-leaves-list-half-paid.

[adapted-cases.patch](attempts/adapted-cases.patch) is the whole difference. Apply it with `patch -p1` in a copy of the cases. It changes no verdict, wait or fault.

| File | Why the original no longer fits | What the copy does |
|---|---|---|
| `open/rig_peers.py` | Wire 7 has a `boot` in each statement, and signs every field, also an empty one | It greets with version 7, and reads, writes and signs statements in that form |
| `open/added-proof-revives-withdrawn-quote.py` | Its own peer greets with version 6 | It greets with 7. The case still goes on only once the provider has asked that peer for the sheet |
| `open/postdated-dissents-are-never-false.py` | It builds one statement by hand, with no `boot` | That statement has the same `boot` as the liar's others. The dissents are heard: they hold the first two blocks, and none after that |
| `open/rig_check.py`, `fixed/rig_market.py` | They derive addresses from `XPUB/*`, and descriptors now read `XPUB/CHAIN/*` | They derive the chain's step too |

No adapted copy was seen to fail in this run, which used no build that has both their bugs and wire 7.

## Wire 6

A model that wrote none of the code ran all 113 outside reproductions, unchanged, on 32f0cfce. Of these, 98 passed, five showed bugs that were still open, and ten no longer fitted the product.
Each of the ten has an adapted copy, which passes. No copy has a looser verdict or a longer wait for it.

| Case | Why the original stopped | What the copy does | How it was seen to fail |
|---|---|---|---|
| made-up-coin-passes-unspent-check | Its mock taker spoke an older wire | See below. After the refusal, the mock must also get an honest swap signed | With a real coin in place of the made-up one |
| taker-crashes-maker, taker-sets-makers-cancellation-fee | The same | The same | They were not. No build has both their bugs and these messages |
| lying-maker-blocks-every-order | Its mock maker spoke an older wire | The script is unchanged | With a limit that leaves out the honest offer |
| genesis-block-spend-sells-phantom-tokens | The same | A refusal passes only if the maker was asked, and the control must buy. The original passed on any error | It was not. The refusal names the genesis block, and the control buys 1,000 KST |
| refused-swap-reads-unsigned | It delayed the first `gettxout`, which is now the maker's probe, so the slow taker won the race. Its pause also outlasted the taker's wait for providers. It stops on a42652a4 too | It delays the first question about a real coin until the rival has bought, and pauses nobody. The full node's calls show the taker starting again on the rival's change | It was not |
| quote-stays-unlisted-after-an-absence | A restart now pauses quotes, so the original exits 1 | It resumes the quote once the node is synced. That may by itself list the quote, so the case no longer shows that a node does so unasked | Without the resume |
| put-back-folder-fills-quote-again | The same pause kept its first purchase from happening | It resumes after each start, also in the folder that was put back | With a second quote in that folder |
| false-release-outlives-its-fix | Nodes use no unsigned release | The only provider's key signs the false release blindly | It was not, by this model |
| old-verdict-blocks-upgraded-node | It needs a build of 5b2e521, which was not at hand, and which can't read a signed network file | It writes that release's verdict by hand: the pin without undo steps. The node must also use the release. So the case now trusts our account of what 5b2e521 wrote | With another pin in the verdict |

A copy of hung-provider-delays-start starts three monitors, as the case itself asks. With none, the node takes 10 s for its KST and 45 s for its base coin, and the case fails.

The mocks in `rig_review.py` now greet with version 6, name a provider by the first 8 bytes of its key, end a firm with an empty tag, and answer `Ping` with `Pong`. A ping does not count as being asked.
The mock taker's call for a shortlist also ends in a draw, with a seed of 0 and no losses. Without that, the first three cases above timed out while they looked for the quote. Their verdicts and waits are unchanged.

### The record under faults

The load has ten traders, three copies of wallets, the issuer, and four providers that each have a `litecoind`. Its providers fail, hang and go stale, but do not lie. Its faults and their timing are unchanged.
Its clients now send most previews' keys, take a preview when a bare key is refused, send some keys to two running copies, resume quotes after a restart, allow a crossing that was refused, and resume most streams by cursor.

The checker reads descriptors with origins, and knows the five new codes. It has eight new rules:

| Rule | Promise | Source |
|---|---|---|
| N1 | The reserve is a part of `with_tokens` | wallet.md |
| N2 | A wallet with no copy never blames a key on one | idempotency.md |
| N3 | An order with `allow_crossing` is not refused as `crossed` | api.md |
| N4 | All copies together pay a key once, or trade at most its amount | idempotency.md |
| N5 | The chain holds a payment at most once, and never one that was refused or whose key has expired | idempotency.md |
| N6 | After a restart, a quote is paused and signs nothing until it is resumed or changed | promises.md |
| N7 | An event keeps its cursor, and the history gives that cursor | api.md |
| N8 | A fresh address is new, unless it is marked as reused | api.md |

Each of them failed on a record that was falsified for it, except the half of N4 that counts payments.

Four rules were narrowed after the first run had broken them:

| Rule | Now | Why |
|---|---|---|
| A repeat gives the same items | A key that went to two copies may also give mined swaps | idempotency.md says that it gives the version that was mined. N4 limits their sum |
| A node with an honest provider is synced | Not while half of the providers are out and three blocks come within 10 s | promises.md states that limit |
| An offer's cancellation is not lost | A synced node must make it again within 5 s. The rule had refused any text in `paused` | promises.md says that the wallet cancels anew, and `paused` has other uses |
| An item whose ancestor was replaced 6 blocks ago is conflicted | Not within 10 s of a fork of 6 blocks or more, which brings those blocks at once | The manual gives no deadline. The rule that allows 8 tips is unchanged |

Three runs made 46,000 calls. No balance was wrong, and no key was carried out twice. With these rules, seeds 2 and 3 pass on dca54b1d. Seed 1, on 32f0cfce, breaks two rules.
One is a bug: a copy misstates the price and fee of another copy's swap. The other is the last rule above: four items stayed `reorged` for 10 to 23 s after a fork, while providers were down.

## For wire 9

[One patch](attempts/cases-for-wire-9.patch) adapts the cases to `eb8d7aac`, and [another](attempts/record-for-wire-9.patch) the record's checker, with 12 more rules. Since then `Replaces` and a monitor's report have each gained a field.

Of 376 cases, 276 ran on that commit, and 271 passed. Three of the others show open bugs, one a stated limit, and one stopped because the host was busy. No adapted rig was tried on a build that has its bug.

Of the other 100, 95 ran on `79f83b26`, and 92 passed. Three stopped in a set-up that waits for a total beside an absent provider with no monitors, and still need adapting: index-rebuild-sends-wallets-for-blocks, returning-provider-holds-coin-total and heartbeats-keep-wallets-redialling. Five cases and those for slow lines were not run.

Four cases now go by `found` in place of `total`, and so demand less: lapsing-provider-holds-coin-total, returning-provider-holds-coin-total, downloading-full-node-refuses-swaps, and the set-up of sweep-takes-uncertified-deposits.

Three recorded loads made about 61,000 calls, with no wrong balance, `total`, `found`, `final` or `final_to`. They showed [one bug](bugs/news-announces-reorged-deposit.md). Six rules about waits failed while the host's load was 30 to 300, which we did not prove to be the cause.
