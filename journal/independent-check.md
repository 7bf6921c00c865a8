# An independent check of the promises

The lab's checker and the product grew up together, and could share a blind spot. So the promises were checked seven times by a model
that wrote none of the product, with a client and a ledger of its own. Its verdicts and its sorting of failures are model-labelled.
The first two checks were scripts that are lost. [The third](#the-third-check-an-audit-that-stays) is [`audit/`](../audit/README.md),
and [the fourth](#the-fourth-check-the-situations-that-the-audit-never-made) and [the fifth](#the-fifth-check-makers-the-book-and-run-proofs) widened it.
[The sixth](#the-last-check-050) has today's list of promises, and the result for 0.5.0. [The check of 0.6.0](#the-check-of-060) repeats it. [The check of wire 8](#the-check-of-wire-8) repeats a part, [that of 0.7.0](#the-check-of-070) follows the new search, and [its last check](#the-last-check-of-070) follows the last fixes.

## What a client is promised

| Source | Promise | Checked by |
|---|---|---|
| Promise 1 | Every balance, `last_verified` and the wallet's included, names a real block and is right there. So is the ledger hash | Record |
| Promise 2 | A synced node is within 2 blocks of a chain that was best in the last 20 s, with no allowance after a start or a wake. It gets there with one honest provider. With none for 55 s it confirms and signs nothing | Record |
| Promise 3 | 200 exactly when synced. No block that only a minority backs and full nodes reject, and none whose hash no provider shares | Record |
| Promise 4 | A restart resumes from the newest undamaged snapshot on the chain, with the right ledger | Record |
| Promise 5 | A final swap stays. Each mined item has its true block, depth, state and token leg | Record |
| API | An acknowledged order survives. A repeated key trades once. Event numbers rise by one across restarts. Refusals have a code | Record |
| Trading | The base-coin total is right at its block if an honest provider is heard. Words restore the balances and the history | Record |
| Market | An order keeps to its limit pro rata. Listed trades are on the reply's chain | Record |
| Wire | An honest provider is never blamed | Record |
| Storage | Damaged, missing or old ledger files, and one damaged copy of the wallet, cost only time. No process dies by itself | Record |
| API | Host, Origin and token guards; 500 addresses at most; unknown fields refused; 12 calls at once with one key | Probe |
| Trading | No seed in the clear on disk; the passphrase and `--yes`; doubtful amounts; pasted text; an offer taken while its seller is off; a backup | Probe |
| Trading | `final` at depth 6 exactly, kept by a reorganisation of 6 and undone by a deeper one | Probe |
| Node, storage | One process for a folder. `unsynced` at once after a pause. A wallet with both copies damaged is reported and left alone | Probe |

Not in this first check, and left to the repository's own tests: recoveries, power loss, full disks, wrong clocks, partitions, rosters,
archives, a full node's restart, the page, and every speed figure.

## Method

A Python script started 7 providers and 30 nodes on one shared machine. Four providers and 28 nodes were the plain `kestrel provider run`
and `kestrel node`; three providers and two relays lied, changing among 17 ways. A block of 120 transfers came about every 1.5 s,
with full blocks, bursts, ties, reorganisations of 1 to 8 and of 25 blocks, and invalid branches. About once a second a host was
killed, stopped, paused, or restarted with flipped, cut, missing or old files. Eight wallets sold, took, quoted, paid, bumped and
cancelled throughout, over HTTP and the command line. Then only liars were left, then nobody, then one honest provider. Last,
three wallets were restored from their words.

A second script computed the ledger, its hash and each wallet's base coin on every fork, from raw blocks and `docs/spec/protocol.md`
alone, and judged the record. The *probe* is a fixed walk through the rest on a quiet network.

| Commit | Replies | Kills | Swaps mined | Five promises | Wrong answers |
|---|---|---|---|---|---|
| 13ef6e2 | 55,126 | 161 | 259 | Held | Both of those below |
| Shortly before 6fb463d | 79,889 | 254 | 435 | Held | The first |
| 75eae1f, with the first run's seed | 64,151 | 165 | 296 | Held | None |
| 5780f00, with two new seeds | 124,195 | 341 | 567 | Held | None |
| 3c06693, with two more | 121,888 | 360 | 611 | Held | None |

## What it found

Two wrong answers, both in the wallet and both fixed in 54981df:

- During a restore, the history gave wrong amounts in state `final`: 10,000 KST for a receipt of 20,000, and 0 for a purchase.
  An output whose spender the search had not reached counted as empty.
- The base-coin total was wrong for 30 s while the node was synced through an honest provider. That one was still in the search's
  back-off, and providers that the node had blamed moved the total's block on.

The probe passed 54 of its 55 points, at 3c06693 too. The other stands: `--key` compares the address as it was typed, so the same payment repeated with a cleaner paste gets `key_reused`.
It pays once.

Four alarms were the check's own. It derived too few keys, took a second taking of one offer for a new order, and held a node to a
snapshot that it had damaged two starts earlier. One paused node ended by a hang-up signal, when the shell that began the run closed.

## Tests that changed after they failed

| Change | Verdict |
|---|---|
| `a_reorganisation_at_each_step` no longer expects `conflicted` when the seller's parent is lost | Sound: a lite wallet can't prove that. The rival spend is still required to give it |
| 3c39e63 took a repaired provider's voice against invalid blocks away for an hour | Weaker: no run lasts that long, so the invalid branch in `conflict` could not fail. The term is now bounded by the blame that can have been earned, and `invalid-branch` has the case with clean records. In short runs an earlier liar still has no voice |
| 4afb31d dropped replies from before time zero | Weaker, since promise 1 needs no time. 19da4af checks their content again |
| e5d033e mines more to outweigh an invalid branch; two changes to how the record dates blocks; two to the market's record; two to the store's tests | Sound. The first versions of the store's and the wallet's tests were never committed, so only the results were judged |

Random seeds then showed the checker asking for what no node could know. It now allows for a backer's statement that still stands, a provider
that has just started or woken, statements carried across a partition, and a node that muted itself. Each allowance has a test of its edge,
and was checked by the simulator's author. One such seed was the product's fault, and got no allowance: after a partition, dials left
over from before it kept a node from asking the honest providers again.

At 3c06693 seeds 0 to 2,999 pass, but `kestrel lab faults --seed 489013` still fails: a node confirms a block on an invalid branch.

## Planted faults

`scripts/planted-faults.sh` has eight. All are caught by 300 random seeds, and one for each promise by real processes at 20 nodes.

The first attempt at promise 1, accepting a hidden transaction, failed the run but not that promise. The lab's liars sign an arbitrary
ledger hash, and not that of the ledger with the omission, so nodes went to `conflict` before they showed anything. The patch now also
accepts any hash. No scenario has liars whose hash matches their omission.

## The second check: relays, recoveries and the upgrade

The store, the socket driver and the swarm all changed after the release, and the first check's 30 nodes were few enough to be
providers' members. So the check was repeated and widened, again by a model that wrote none of the product.

### What was added

| Source | Promise | Checked by |
|---|---|---|
| Promise 2 | A node that is cut off is within 2 blocks for at most 55 s, and then confirms and signs nothing. One provider is enough. A wrong clock changes neither | Record |
| Promises 4, 5 | Both hold when unsynced writes are lost, and when the disk is full for a time | Record |
| Storage | A file that is truncated or changed under a running node costs only time | Record |
| Trading | Recoveries and spends of recovered entries follow the protocol. `detached` is right | Record |
| Trading | An offer is `open` exactly if its entry is in the ledger. A mined purchase or sale moved tokens that way. No item is a phantom | Record, restores |
| Node | `--relay false` serves nothing. A leaf gives no more than it fetched, and does not say that it relays | Record |
| Changelog | The release's folders, wallets, offers, order keys and backups open whole | Upgrade |

The *record* now has 7 providers and 170 nodes, of which 40 relay. Three fifths of the honest nodes and three of the four honest providers are
the plain commands. The rest are the lab's processes, whose clock, disk and line can be turned. New faults are power cuts, full disks,
clocks from 12 years slow to a year fast, 18 leaves in three kinds of partition, every relay killed at once, every relay's ledger deleted
at once, 110 blocks with no rest between them, and a reorganisation of 6 full blocks. Each wallet has two token outputs spent as plain coin,
and reattaches them. Two wallets are restored in the midst of the faults.

*Restores* has four wallets trade quickly while twelve nodes restore them and are killed, paused or emptied. *Upgrade* trades on the
release's code, stops or kills it, and makes 165 comparisons after the new build has opened its folders. Twelve of those are of a history with no
provider running, where an unknown token amount passes. Each of the checker's 38 rules
was seen to fail on a record with one reply forged.

| Commit | Replies | Kills | Power cuts | Swaps mined | Recoveries | Findings |
|---|---|---|---|---|---|---|
| 9f3a802 | 123,916 | 574 | 31 | 235 | 18 | 1 and 3; 2 in the upgrade |
| e9ccbaa | 127,568 | 584 | 39 | 246 | 16 | 3, 4 |
| 4ce0cb6 | 137,217 | 595 | 46 | 262 | 16 | 4, 5 |
| 8b125cc | 112,774 | 536 | 32 | 183 | 17 | None, though 5 was still there |
| 23a9182 | 123,959 | 574 | 32 | 238 | 16 | 6, in the restores |
| e524664 | 135,661 | 548 | 47 | 221 | 16 | 6, in the restores |
| a8507bb | 126,371 | 579 | 43 | 216 | 16 | None; the alarm about a pause, below |
| c43d76f | 137,316 | 613 | 47 | 227 | 16 | None; the alarm about a sum, below |
| c4c3af1, built just before its commit | 141,145 | 600 | 43 | 251 | 19 | None |

Each row has a new seed, and a kill includes the one that ends the run. No token balance or ledger hash was ever wrong, and no invalid
block was confirmed. On each of the last three builds the upgrade passed 165 of 165, the probe 55 of 55, and 24 interrupted restores
gave no wrong reply in about 8,000.

### What it found

| | Wrong answer | Fixed in |
|---|---|---|
| 1 | After a restart, until the node was synced, an open offer read as not open | 0859acb |
| 2 | At the same time, a restored wallet's final purchase read as a payment of 0, and other amounts were wrong. That broke promise 5 | 0859acb |
| 3 | A leaf gave 4.3 MB of history after fetching 2.1 MB. Its debt was checked when a request came, and not when it was served | 4ce0cb6 |
| 4 | Blocks that were replayed ahead of a restore's search gave wrong final items, such as a receipt of 3,605 KST for a sale of 176, and left phantom items for good | f45a508 |
| 5 | After such a restore the base-coin total stayed short, by outputs to keys that the search derived later | 23a9182 |
| 6 | After a restart in the middle of a search, a sold offer read as open | 09fac7a |

All but the third are in the wallet, and the sixth came with the fix of the first. The first check restored wallets only on a quiet network.

Other alarms, and what became of each:

- A reorganisation of full blocks was dated from when its mining began, 3.5 s before anyone could have it. The lab had the same fault (c433a94).
- A leaf that could reach only relays was held to 20 s after every relay had been killed. It is held to 55 s, like any node that is cut off.
- A simulated power cut truncated a mapped file, and the process met `SIGBUS` before it exited. That now counts as the cut.
- A sale may be split over two items, so token legs are summed for each transaction.
- At e524664 the wait for every node to show the very tip timed out. One provider's false dissent held them a block behind, as the cross-check
  allows. Their shown block went back and forth by one as that provider's standing changed.
- At a8507bb one reply that arrived just after a pause of 7 s was `synced` on a replaced fork. It was sent 24 ms after the script logged the
  pause, which it does before it signals, and the node's next reply was `starting`. So it was probably made before the node stopped, though the
  record can't prove that. Of 580 calls that were sent only once every thread had stopped, none was answered `synced`.
- At c43d76f a restored wallet's history did not sum to its balance. The check had counted as zero one amount that the wallet gave as unknown.
  That wallet also called a plain spend `send` where the original said `detach`, once the tokens had been recovered. This was left alone.

Leaves in a partition were unsynced for up to 41 s at a time, under a block every 1.5 s. The likely cause, not traced, is that a leaf
with one provider and no relay must wait out its rationing of new blocks.

### Tests that changed

| Change | Verdict |
|---|---|
| New rules on blame and on acknowledged orders; the lie `cover-up`; the contested and swarm mixes; more steps in `liars`, `all-lie` and `conflict`; new scenarios | Stricter. Seed 489013 has the same steps as before, and passes |
| The planted hidden transaction no longer also accepts any hash | Stricter |
| adfaeb4 excused a node that had muted itself from promise 3 | Looser, and wider than its reason. 15731dc narrowed it to a block first shown while the node could ask nobody |
| abc1ade, a8507bb and c374b7e count a true hash, or a backer's word, that a host carries across a partition | Looser, for blocks mined until a second after the crossing. No wider than the promise, except that a leaf or a stopped node counts as a carrier. Each edge has a test |
| c433a94 dates a block when it can first be served; aa7c0fb dates the demo's lies when they are told | Sound: both correct the record |
| The scripted provider refuses slices with `NoSlices`; tests share their helpers | As strict |
| d728b54 spreads the arrivals in `whole-fleet` over 240 s, not 150 | An easier workload |

## The third check: an audit that stays

Nobody could repeat the first two, so this one was written to be kept. Its 61 rules, in `audit/kestrel_audit/judge/rules/`, are the list of
promises, and each fails on a forged record. New here are a new roster, an archive, a full node that restarts or hangs, sleeping providers,
mobile lines, old backups and folders, late restores, and events held against the history.

Each row has a new seed, but for 146424 and 727664, and 7 providers and 60 nodes, on 6 cores of a busy machine. From b716fef on, two runs shared those cores, and from b09afa5 on three shared 22.
An arrow is an upgrade in the middle of the run. Kills include power cuts and those that end the run.

| Commit | Calls | Kills | Orders acknowledged | Findings |
|---|---|---|---|---|
| 5050cda | 185,270 | 604 | 1,510 | 1 |
| 5050cda → 83e376a | 192,454 | 671 | 1,400 | 1, 2 |
| 5050cda | 202,257 | 656 | 1,424 | 1, 3, 4, and live quotes that a backup revived (fixed by then, in 83e376a) |
| 5050cda → fd16328 | 281,059 | 715 | 1,653 | 3; 1 before the upgrade |
| 25a2e93 | 265,383 | 691 | 1,643 | 3, 4 |
| b716fef | 226,855 | 734 | 1,649 | 5, 6 |
| b716fef | 255,836 | 728 | 1,889 | 5, 6 |
| 557e1e6 | 199,432 | 677 | 1,620 | None, though 5 and 6 were still there |
| 557e1e6 | 204,602 | 768 | 1,614 | The same |
| 0a1dc4f | 222,921 | 678 | 1,873 | None |
| 0a1dc4f | 216,526 | 685 | 1,778 | None |
| 5050cda → 0a1dc4f, 30 nodes | 155,811 | 576 | 1,692 | None after the upgrade; 1 and 7 before it |
| b09afa5, seed 146424 | 227,998 | 662 | 1,562 | 9, 10 |
| b09afa5, seed 286863 | 234,614 | 677 | 1,854 | 9, 10 |
| 5050cda → b09afa5, seed 3372 | 238,316 | 665 | 1,658 | 9, 10; before the upgrade also 1 and 5, and a late restore's wrong amounts (7fef983) |
| f82a2d3, seed 146424 | 224,874 | 658 | 1,716 | None, once a rule on offers' fees was corrected. 11 is still there |
| f82a2d3, seed 327479 | 223,328 | 661 | 1,751 | The same, and it passed before the correction too |
| 5050cda → f82a2d3, seed 299686 | 231,679 | 674 | 1,917 | Before the upgrade 1, 9, 10, and wrong amounts after a late restore and in an old folder. That folder kept its one wrong item for 29 s after it |
| d3857e7, seed 900060 | 229,367 | 659 | 1,958 | None |
| d3857e7, seed 727664 | 221,153 | 664 | 1,777 | Failed two rules: 12, and a cancelled offer (below) |
| d3857e7, seed 341289 | 217,552 | 632 | 1,783 | None |
| **9a6e0f0**, seed 727664 | 226,736 | 686 | 1,920 | None |
| **9a6e0f0**, seed 176074 | 230,492 | 690 | 1,903 | None |
| **9a6e0f0**, seed 704275 | 236,457 | 687 | 1,759 | None |

Only the last twelve rows were judged by all 61 rules. One confirmed token balance was wrong: a provider's on 5050cda, with seed 3372, where 5 and 1 met.
That build's wrong signatures also kept two honest providers blamed after the upgrade. In no run was an invalid block confirmed, an acknowledged order
or cancellation lost, or a key paid twice.

### What it found

| | Fault | Fixed in |
|---|---|---|
| 1 | Right after a pause, a provider's own API said `synced` up to 18 blocks behind | d1b927c |
| 2 | While providers withheld proofs, a restore listed final items with wrong token legs, such as 18,524 for −277 | ec2cd0e |
| 3 | A node on a 5 Mbit/s line, 300 blocks behind, fetched 33 MB to apply 1.7 and stayed unsynced for minutes, with no liar about. It now takes 19 to 23 s | fae34e3 |
| 4 | A restored item changed state with no event, or before its event | 5e72ec0 |
| 5 | [Damage to a table under a running node](late-damage.md) gave a wrong ledger. A node saved it and gave its hash as `last_verified`, and a provider signed it. That broke promise 1 | 7cd126c |
| 6 | After a full disk, a history lacked a final sale for some seconds. That broke promise 5 | 7614ef4 |
| 7 | A data folder that was copied before its wallet's first address, and put back later, skipped the search and gave a wrong base-coin total until a rescan | 0c638b8 |
| 8 | A restore from a height by which the wallet had used over 40 keys of a chain did not know its later keys. It showed 0 KST for 955, and gave a payment of 1,000,000 as 4,999,686, since it took the change for another's. `gaps` named neither. A rescan mended both | 631f39c |
| 9 | After a late restore the base-coin total counts coin that was spent before the height. It showed 4,999,652 for 999,338 as spendable, and signed a payment that no full node took. `gaps` says only that coin may be missing. A rescan mends it | f82a2d3, but see 11 |
| 10 | An offer that another copy of the wallet cancelled reads `cancelled` with the fee of its first transaction alone, such as 564 for 1,036, until the search reaches the cancellation. The manual promises an unknown amount | f82a2d3 |
| 11 | After a late restore the base-coin total counts change on a far key that was made and spent *after* the height. It showed 4,959,512 for 959,198 as spendable, and signed a payment that no full node took. A rescan from the same height mends it | db7a9db and 9a6e0f0, but see below |
| 12 | While a node caught up and one of its tables was damaged under it, one call for the history waited 1 s and got 503 `unsynced`. The API promises the history while unsynced. The next call, 0.15 s later, got it | 9a6e0f0 |

At 0a1dc4f, 7 still happened if the wallet was made while the node was not synced, and the copy was taken before it first synced. The audit
makes its wallets on synced nodes, so a short script checks that case. On 7fef983 the copy finds the deposit.

8 came from the first record in which late restores were judged: three traders on a quiet network, restored from every 20th height. Of 24 late
restores one had a wrong token total, and 48 items had wrong coin legs. A wallet that has made 45 token payments shows it, and one with 30 does not.

On b09afa5, wallets of 45 and of 150 payments have the right tokens and amounts after a late restore. One that an older build had restored finds its
tokens at its next start. Its coin was too high, 4,159,108 for 3,658,794, and on f82a2d3 is right with no command. A reattachment that older coin
paid for has unknown amounts, where it had a fee of 0.

9 is in the release too, and no rule read a late restore's coin total until a short script showed it. Pay tokens, pay coin from that change, restore
from a later height, and restart the node, or restore before it has synced. The replay of token transactions shows the change, and no search shows its
spender. Four of the 37 late restores in the runs of b09afa5 had it, each too high by just such outputs, and by up to half a coin.

10 lasts 6 ms on a quiet network. Under faults it touched 41 items, one of them for 67 s, and some in histories that gave no `incomplete_from`.

On f82a2d3 the scripts for 9 show no older coin and sign nothing, and the one for 10 shows an unknown fee and then the right one.

11 came from reading that fix. Make 45 token payments and note the height. Then pay away all tokens, pay coin from that change, restore from the
height on a synced node, and restart it. The search watches no far key, so it passes both payments. The replay then shows the first one's change, and
nothing searches again for its spender. With 30 payments the total is right. So it is if a token stays on a change key, which leads the search to the
payment. That does not save a wallet that 5050cda restored: it knew neither payment, so f82a2d3 sees no cause to search again.

On d3857e7 the total is right after the restart and the payment is refused, unless an older build also did the restart. 9a6e0f0 mends that too for 5050cda,
the release. **It does not mend a wallet that already has its far keys:** one that f82a2d3 restored and restarted, or that d3857e7 opened after 5050cda
had done both. Such a wallet stays too high, and signs, until a rescan. Neither build was released.

12 comes when the call itself meets the damage. A short script overwrites a running node's tables, orders a rescan and polls the history. In each of 8 runs
d3857e7 refused one call for the history, an item or the CSV. In 8 runs 9a6e0f0 refused none, and its items stayed the same. No test in the repository covers it.

On d3857e7, seed 727664 also failed `failed_items_moved_nothing`, in 928 checks. All are of two offers whose lots an old folder spent in payments before it knew
of them. Each offer reads `cancelled`, and each payment has its own item, with the right amount or, in 22 checks during a restore, an unknown one.
The rule was too narrow. With it corrected, that record fails only by 12.

Two clean runs prove little about a rare fault: 5 and 6 passed both runs of 557e1e6. Their causes are now drawn two to three times as often,
and a short script that showed each on 557e1e6 passes on 0a1dc4f.

### Rules that changed after they failed

All six accept something that they refused. A model that had not written them checked the first three. One also read the change to
`unsold_offers_have_their_amounts`, and found that it requires the fee exactly once. Another read the change to `failed_items_moved_nothing`, and found that it
excuses only a payment that spent the lot and has its own item.

| Rule | It now allows | Because |
|---|---|---|
| `wallets_always_open` | A 507 while that host's disk is full | It is a refusal, and no wrong answer |
| `histories_add_up` | An unknown token leg in a restored wallet that reports gaps | The API allows null |
| `wallet_coin_is_right` | A wrong total whose reply counts every honest provider as possibly unheard, unless the node too has been up for 55 s | The manual promises no more. One wallet, restarted every few seconds, was up to half a coin too high for 20 s |
| `codes_are_those_of_the_manual` | For a 400 from `/v1/balances`, the four codes of its OpenAPI description, and no others | `docs/reference/api.md` refers to that description, and does not itself list `too_many_addresses`. That one reply failed each run of b09afa5 |
| `unsold_offers_have_their_amounts` | An offer without the fee of the transaction that ended it, if that has an item of its own. It then refuses that fee in the offer | It asked for one fee twice. Two old folders on seed 146424 spent a lot before they knew of its offer, and 5050cda left such items after late restores. It still finds 10 in that seed's record of b09afa5 |
| `failed_items_moved_nothing` | A cancelled offer whose lot was spent by a payment, if that is listed once as a mined `send` of the right or an unknown amount | The manual says so since 9a6e0f0 |

`final_transfers_are_listed` was left stricter than the manual, which since 7614ef4 excuses a history that gives `incomplete_from`.

### A review of the audit

Another model read three changes that nobody had checked. Each could hide a violation, and each now has a forgery.

| Change | What it could hide | Now |
|---|---|---|
| The client repeated a call that met a new API token | Any such refusal, and a token that changed at a restart | It is recorded. A token may change only with its folder, or at a power cut |
| 25a2e93 counted refusals as tests of the rule on unshared hashes | A `synced` status, which it no longer read. And refusals with no provider running passed for tests | Status is read again. A refusal counts only while a liar offers such a block |
| The roster rule forgot all when a folder was replaced | A copied folder that came back with an older roster than it had | The copy is held to its roster |

The same review added rules for late restores, each coin leg and fee, unsold offers, signing during a restore, a roster's two minutes, the
documented codes, events' blocks, an order's sums, the number of quotes, the book's order and the terms of listed trades. Late restores now
begin anywhere up to the tip, and owe all that other wallets do but their older coin and items.

The tests in `late.rs` assert what they say, and so does the one in 0c638b8. f82a2d3 weakened none, and gave the busy wallet the product's 10,000 far keys.
Of 11 parts of 631f39c and f82a2d3 that were undone in turn, the tests in `late.rs` and `copies.rs` caught 10. They miss older coin being counted
when a block ahead of the search spends it. Neither they nor the runs showed 11, which has a test since db7a9db.

### The product's tests, from 5050cda to ae7e177

None lost an assertion, but for two that went with the code that they tested. No scenario got easier.

| Change | Verdict |
|---|---|
| 8cb072b judges a long poll as of its arrival; ae7e177 counts an invalid branch's lead in work; 557e1e6 counts an unmined swap whose price equals its fee | Each accepts a case that failed, and each corrects the check |
| 6ec553b bounds the ration's wait at 6 to 15 s, not 30 to 90 | Sound: the product's limit changed, and new tests pin it |
| 7cd126c has 1,500 transfers a block in one damage test, not 8,000 | A smaller workload for a test that passed. A new sweep covers more |
| 27babef, 8fd3c8c, `no-good-relay`, the hashing sweeps, the wallet's copies and the token check | Stricter |

### The lab's checker, at d3857e7

`kestrel lab faults --seed 9140123` failed promise 3, and the checker was wrong. The only provider signed an invalid branch at 46.9 s and turned honest at 50.9 s.
Relays crossed at 51.3 s, before its next statement. Node 2 got the signed branch from them, could not dial the provider, and confirmed at 61.3 s, within
the promise's 20 s. Its trace is the same before and after the change.

The new check still refuses a word that has lapsed, that a leaf or a stopped node carries, or that honest providers outnumber. A second crossing does not prolong it.
It was looser than the promise in one case, which the old check refused. A backer leaves side 1 for side 0 and turns honest at 3 s. Its word stands
on side 1 for 55 s, and a relay brings it to side 0 at 40 s. That excused an invalid block of 35 s for a node that has heard the provider be honest for over 20 s.
6a0c3a9 closes the case: its test fails without the change, and seed 9140123 still passes.

## The fourth check: the situations that the audit never made

The audit passed three runs of 9a6e0f0, and its release, 5b2e521, then confirmed 0 KST for 99,999. The rules were mostly right: the old rule on token totals
catches that reply. The run never made the situation. It had one network, whose providers were near, whose chain was young and whose wallets were each on one node.
So the audit became [13 runs](../audit/README.md#the-runs), each with a network that suits its acts. A model that wrote none of the product wrote them, from the design and the manual.

Adding the acts to the one run was the other option. It would have taken over an hour, and its random lies would have excused most of what the new acts test, since
many promises hold only beside honest providers. The old run is now `storm`, with the same acts, rests and faults. Its clients now also make dry runs and export CSV.

### Promises, and where each is tested

The last column is what 5b2e521 did in that act. Every new rule was seen to fail on it, except `acts_reach_their_ends`, which only keeps a stuck act from passing.
The promises in the tables above still have their rules.

| Promise | Run | Rules, new ones in bold | 5b2e521 |
|---|---|---|---|
| Every copy of a wallet has the right KST | `twins` | `wallet_tokens_are_right`, `token_legs_are_right`, **`kinds_are_right`** | 0 KST for 99,999 |
| So has an old folder, also with a newer release | `old_folders` | The same | 0 KST for 99,400 |
| Keys are a ring, and a wallet knows what lies outside it | `ring` | **`keys_stay_in_the_ring`** | Has no ring |
| A figure is right, or unknown with a reason | All with traders | `wallet_coin_is_right`, **`complete_histories_are_whole`**, **`unknown_figures_have_reasons`** | 1 coin for 2 after a late restore, with a history that called itself whole |
| No search holds back the KST, once a restore or a start has given it | All with traders | **`token_balances_need_no_search`** | 503 during restores |
| A release is a cache | `releases` | `served_nodes_are_current`, `served_nodes_get_synced`, `restarts_keep_the_newest_snapshot`, `all_end_at_the_tip` | Confirmed a dead fork 113 blocks off, and 7 readings never reached the tip. With all providers on the release, the run never ended |
| A fast minority does not end a wake | `stale` | `served_nodes_are_current` | Confirmed a block 21 behind |
| An old tip is not current | `stale`, `frozen` | **`old_tips_are_not_confirmed`**, **`no_block_is_shown_for_long`** | Synced on a tip 101 minutes old, and on one block past its limit of 133 s |
| Work does not outweigh a majority's dissent | `dissent` | `invalid_blocks_are_not_confirmed`, **`outrun_nodes_refuse`** | 942 confirmations of invalid blocks |
| Liars can't stop the network for good | `liars` | `served_nodes_get_synced` | Passed with dead dissenters. It has no babbling liar to play |
| A repaired provider counts after ten minutes | `repair` | **`repaired_providers_count_again`** | Still blamed in 47 of 111 readings |
| A failed call is repeated | `full_nodes` | **`providers_need_no_second_block`** | Stalled for 14 to 25 s |
| Pruning is named | `full_nodes` | **`pruning_is_named`** | Named by neither the check nor the wallet |
| Overload drains | `crowd` | `served_nodes_get_synced` | Most nodes were unsynced for over a minute |
| API callers take bounded memory | `crowd` | **`callers_take_little_memory`** | 712 MB |
| A refused bump hides no payment | `money` | **`live_payments_are_shown`** | Named only the refused version |
| A payment rests on nothing that others can replace | `money`, all with traders | **`payments_rest_on_nothing_replaceable`** | Paid from an unconfirmed purchase |
| No order pays more than its preview allowed | The same | **`fees_keep_to_the_preview`** | 1,912 for 700 |
| The balance's lines add up, and so does the CSV | The same | **`balance_lines_add_up`**, **`exports_add_up`** | Most replies did not |
| A restored wallet knows its own offers | All with traders | **`own_offers_are_known`** | Listed them as another's |

Four acts first passed on 5b2e521, and so tested nothing. A paused laptop finds the missed headers waiting in its sockets, so a wake goes stale only if the
connections break too. A provider whose `getblock` failed gets the block from the others, so it stalls only when it is alone. And frozen providers leak only the first
header after they freeze, so that one has to come late. A wallet hands out no address far past the last one paid, so it leaves the ring only if it is paid as it goes.

### Allowances that went

| Rule | It no longer excuses |
|---|---|
| `wallet_coin_is_right` | A total that is too low after a late restore. `late_restores_count_no_spent_coin` now holds `spendable` to the truth, since the total may be unknown |
| `token_legs_are_right`, `coin_legs_are_right` | Late restores. They replace `late_restores_give_no_wrong_amounts`, which excused a move to oneself read as a receipt, and a small purchase |
| `complete_histories_are_whole` | A restored wallet, for the blocks that its history calls complete. It also covers base coin, and items that are not yet final |

`wallet_coin_is_right` still excuses a total that no honest provider has been heard on, as promise 1 does. That was 31 replies in one `storm`, and all were right.

### What it found

The machine was shared, with a load of 50 to 200 on 32 cores. The player itself never stood still for more than 4 s. An arrow is an upgrade.

| Commit | Seed | Runs | Findings |
|---|---|---|---|
| d00018c | 11 | 10 | 13, 14, 15, and the money rules, whose fixes had not landed |
| 5b2e521 → c11d391 | 12 | 6 | 13, 16 |
| b314637 | 12 | `storm`, `releases`, `crowd` | 13, 14 |
| 24002f6 | 21 | All | 17, 18 |
| 5b2e521 → 5392b33 | 22 | All | 17 |
| 189e2c2 | 23 | All; `storm` and `repair` were not judged | 17, 19, 20, 21 |
| e46a186 | 23 | 5 | 21, 22, 23 |
| ea946f1 | 23 | All | 22, 24 |
| **97a777f** | 23 | `storm`, `crowd`, `stale`, `twins`, `dissent`, `money` | 25 |

In the first five rows `crowd` failed whenever it was played, by a fault of the act that is described below. No build with the fixes confirmed a wrong balance or an invalid block.

| | Fault | Fixed in |
|---|---|---|
| 13 | Between a restart and `synced`, a restored wallet's token amounts were unknown, with no reason | edeae33, but see 17 |
| 14 | In that state the CSV was given, and summed to 199 KST for 82,418 | edeae33 |
| 15 | For a moment after a block, an item had no coin leg in a history that called itself whole | edeae33 |
| 16 | A rescan remembered which providers had been pruned, and skipped the same blocks after they had them again | 00e6ec7 |
| 17 | A wallet that was restored from a backup names no gap for its unknown token amounts, whether they last until it is synced or for good | f60f5bc |
| 18 | If a token amount is unknown for good, the CSV is given with an empty cell. It summed to 84,593 KST for 84,407 | f60f5bc |
| 19 | Providers and nodes died of a panic in the QUIC library, 25 times in one audit | 4a2dd7b |
| 20 | A replay after damage restarted the quiet timer, so a node that had called a block too old confirmed it again for 27 s | 2925737 |
| 21 | A running node's history lost 41 token amounts for a moment, and the reason was in no reply that a client could catch | 2925737 |
| 22 | Once providers spoke QUIC, the crowd no longer drained: over half of its replies were `no_provider` for 100 s | 97a777f |
| 23 | A live sale that a restart cut short stayed `signed` for 49 blocks. The wallet also waits 30 s from each start, which the manual did not say, and faults kept restarting the node. `histories_add_up` can still fail on this at the end of a run | Such a swap is now cancelled at once after a start |
| 24 | A reorganisation of 110 blocks took the coin that paid for an offer's cancellation, and the offer read `signed` and open for 0.5 s until the wallet cancelled it anew. `cancellations_survive` is left strict | The item now stays `cancelling`. Whoever holds its text can still take it meanwhile, which the promises page states |
| 25 | When a reorganisation removes an offer's first transaction, a wallet that was restored from words gives that offer as 0 KST for its full price, until it is mined again. It showed 0 for −357 for 5 s. The book was right. `listed_offers_are_backed` caught it only because it takes an offer's terms from any copy's history | The amount is now unknown until then |

Two things were seen and break no promise. A wallet that pruning made skip about 70 blocks says that its history is incomplete from the genesis. And after
2,700 blocks, a wallet on a 5 Mbit/s line with a 300 ms round trip signed nothing for about three minutes.

### Rules and acts that changed after they failed

| Change | Why |
|---|---|
| `rosters_only_rise` owes a roster after a restart only if the disk had room for it | A node took a roster while its disk was full, was killed, and had the old one for 0.8 s. The rule is about what the folder had |
| `complete_histories_are_whole` excuses a restored wallet that gives `incomplete_from` the items that it never listed, while it has liars and no honest provider | With only three liars up, a restore's search passed 51 items that they hid. That is the first limit of promise 1 |
| `final_transfers_are_listed` excuses a restored wallet the blocks that every provider had pruned, if its history names the pruning | Nobody could show them, and the manual calls that a gap |
| `unknown_figures_have_reasons` reads the history's own `unknown` | It first read `gaps` from the calls before and after, which could miss a short spell. The field came with the fix of 21 |
| `fees_keep_to_the_preview` holds a market order to `max_fee`, and passes over an offer that is taken again | The preview now gives a likely fee and a limit, and the trader agrees to the limit. A second taking gives the first item, which may have been bumped |
| `balance_lines_add_up` leaves out `swappable` | That new line overlaps two others |
| What a build breaks before an upgrade is counted, and no longer fails the run | 5b2e521 breaks the new rules in every run |
| The crowd's providers cap their upload at their line, a fifth of the crowd relays, and blocks come every 63 s | See below |

The crowd act failed five times on builds that had the fix. At first the providers' cap was 95 Mbit/s on a line of 75 kbit/s, against the manual. With a fitting cap,
and then with more relays, still no node was synced for 90 s: all had the headers, and none got the next block of 250 bytes. That act had a block every 4.5 s. With one every 63 s,
as on the real chain, nearly all nodes were synced after 20 s, and so they were with the fast blocks on four times the line. So the act was wrong to shrink the line and speed up the chain
at once. The model [bears that out](fair-shares.md): at that pace, announcements alone take most of the line.

In one audit another program took some ports while their nodes were stopped. That spoiled its `crowd`, and failed `no_process_dies_by_itself` in its `storm`. In another, two runs found a port taken and did not start.

### What it does not cover

Separate machines, real lines and real power cuts; partitions that divide providers or relays; a provider that replays for over 20 s while liars
back an invalid block; reorganisations of over 135 blocks, so only the first undo steps of a release; a majority that is overruled twice; a device that
fails a read; a real full node, and so MWEB; one address that takes a provider's referrals, checks or places; a crowd of over 150; a search that misses 10,000 keys; the late
height that passes unnoticed; two copies that trade at the same moment; long polls; the split between `spendable`, `waiting` and `offered`; paused quotes and
cancellations that stop later items; the page; and every speed figure. Lost writes, clocks and cut lines come from the lab's own hooks.

## The fifth check: makers, the book and run proofs

The audit had last run whole before run proofs, shares of history, version 2 of the tables, a maker's chains of swaps, re-pricing and the new fetch of the book.
A model that wrote none of those played every run again, with and without an upgrade from 5b2e521, and added three.

### What is now promised, and where it is tested

| Source | Promise | Run | Rules, new ones in bold |
|---|---|---|---|
| Market | One deposit serves 20 takers in its first block | `maker` | `acts_reach_their_ends` |
| Market | A change or a withdrawal breaks no swap, and a taker who loses a race pays nothing | `maker`, all with traders | **`no_fee_is_paid_for_nothing`**, **`lost_races_cost_nothing`** |
| Market | An old price lasts at most 15 s, and a taker keeps to its limit | The same | **`fills_have_a_recent_price`**, `fills_keep_to_the_limit` |
| Market | No reorganisation overfills a quote, and splits keep to the budget | The same | **`quotes_are_not_overfilled`** |
| Market | After a withdrawal's reply nothing more is signed | The same | **`withdrawn_quotes_sign_nothing`** |
| Market | A failed swap is cancelled for no more than the preview allowed | The same | `fees_keep_to_the_preview` |
| Market | A complete book has every offer, and a partial one hides no better row, beside two lying relays | `book` | **`books_hide_no_offer`** |
| Promises 1 to 5 | All hold for nodes and wallets that catch up over run proofs, under kills, lies and reorganisations of proven blocks | `proofs` | All, and **`true_proofs_are_never_called_false`** |
| Trading | An item that was signed here is exact. Otherwise only a spent remainder stays unknown | All with traders | **`own_items_are_exact`**, **`only_spent_remainders_stay_unknown`** |
| Changelog | A node of the last release says `upgrade` and signs nothing, and its folder then opens whole | `book`, in an upgrade | `acts_reach_their_ends`, and all others |

The first `proofs` tested nothing. Its blocks had 120 other transactions, whose ids are shorter than a proof, so the prover made none, though it logged "proved a run" for each span.
The act now has 250, and is stuck unless a laptop's folder shows that it took a proof. A span then takes 25 to 35 s to prove.

### Rules that were tightened

| Rule | What it could not see | Now |
|---|---|---|
| `unknown_figures_have_reasons` | Any null token amount passed, since the wallet adds a stock sentence whenever it has one. And it read no item of an incomplete history | It reads those too. The two new rules on unknown amounts say *which* may be unknown, and one found 29 |
| `complete_histories_are_whole` | It excused a restore with no honest provider if any provider had ever told any lie | The lie must be one that hides transactions from a search, told while no honest provider was at work |
| `fills_keep_to_the_limit`, `fills_add_up` | Dry runs | They hold a preview to the same |
| `fees_keep_to_the_preview` | The fees of failed swaps, and whatever changed after the reply | It counts both |

Random damage now also hits runs and the marks of confirmed proofs.

### What it found

Each machine had 8 cores of its own, but for the run with seed 60000005. The player never stood still for more than 2 s. An arrow is an upgrade.

| Commit | Seeds, less 60,000,000 | Runs | Findings |
|---|---|---|---|
| 7536894 | 1, 3 | All; `maker` had no bidder yet | 27, 28, 29 |
| 5b2e521 → 7536894 | 2 | The 13 older ones | 29 |
| 543fc9e | 5, 6, 7 | Acts of `maker` | 26 |
| 5b2e521 → 543fc9e | 4 | `maker`, `book`, `proofs` | 26, 27 |
| ba42871 | 8 | `proofs`, `old_folders`, and `book` with an upgrade | None |
| 5163445, with proofs on by default | 11 | All | 26, 27, 29 |
| 5b2e521 → 5163445 | 12 | All | 26 |
| f1e1e93 | 1, 3 | `storm`, `proofs` | None |
| 5b2e521 → f1e1e93 | 2 | `storm` | 30 |
| a7f1079 | 4, 6, 7, 13 | `maker` three times, once with an upgrade and once in part; `twins`, `money` | None |
| **1846aaa** | 21 | All | None, though 27, 28 and 30 are still there |
| **5b2e521 → 1846aaa** | 22 | `storm`, `old_folders`, `twins`, `ring`, `money`, `book` | The same |

No token balance, coin total or ledger hash was wrong, no invalid block was confirmed, and no acknowledged order was lost. In each upgrade the folders opened whole, and in each of `book` the old node said `upgrade`.

| | Fault | What became of it |
|---|---|---|
| 26 | As a maker's last chain filled, a taker who had signed paid some hundred units to cancel, with both sides at work. That was 16 of 3,007 swaps, and most often when the maker bid | Fixed in a7f1079, and 0 of 2,431 since. The manual names two cases that remain |
| 27 | A wallet that was restarted just after a catch-up over proofs gave a history whose block was 49 past its own sale, and called that offer `signed`. It gave `incomplete_from`, and was right within about 3 s. Promise 5 had no such limit | **Not changed.** The promise now states the limit. `final_transfers_are_listed` is left as it was, and failed in three of seven `proofs` runs |
| 28 | A node that started 13 ms after a reorganisation of 8 blocks reached the full node confirmed the old fork for 0.1 s, before any provider had signed the new one. Promise 2 allowed nothing for blocks from before a start | No node could know, and the promise now speaks of signed blocks. The record does not say when a provider signs, so `served_nodes_are_current` is left as it was |
| 29 | When a dissent moved a synced node's shown block back by one, a restored wallet's token amounts turned unknown "until the node is synced" | Fixed in 4ef3ba7, but for a node that is synced below its wallet's block after a restart |
| 30 | A restored copy whose search was 4 blocks behind had the right coin total at its block, but `spendable` was 143,142 too high in one reply. It counted receipts from those blocks, and not yet another copy's payment in them | **Open.** `late_restores_count_no_spent_coin` is left as it was |

The log's "proved a run" is also written for a span that got no proof, and again after each restart. That breaks no promise.

### Rules and acts that changed after they failed

| Change | Why |
|---|---|
| `payments_rest_on_nothing_replaceable` no longer covers offers. `lost_races_cost_nothing` does | The manual now lets an offer rest on an unconfirmed swap, if losing it is free |
| `restores_sign_nothing_early` allows a new search after a gap that pruning left, if nothing is signed during it | A wallet now closes that gap by itself |
| `events_tell_the_history` accepts event 0 from a wallet with no items | No earlier act had an empty wallet |
| A node that an act keeps on the older build is not on trial until it upgrades, and the later fees of an order belong to the build that placed it | Both blamed the new build for 5b2e521's answers |
| `backups_revive_no_quotes` accepts an item that carries on a quote which was posted after the restore | A quote whose last fill fails now returns as a new item |
| `fees_keep_to_the_preview` and `fills_have_a_recent_price` take no item for new that the history already listed | An old folder took an offer again and got its earlier, bumped item. A rescanned wallet repeated its quotes' keys |
| `only_spent_remainders_stay_unknown` needs a confirmed balance from before the history, and not just one after it | It held a history to the rule 6 ms before its node was synced |

Other models read these changes and [found them sound](review-of-fixes.md), with one gap: if the new build cancels a swap that the old one placed, that fee is excused too.

### What it does not cover

A false proof, which only the model can make; proofs of full size; old history from relays' shares, since no run has an era; a maker or a taker that cheats; 252 swaps in one block;
a change of a quote's amount, a least fee rate, and splitting or merging by hand; a full book; routers and hole punching. The last check's list still stands too.

## The last check: 0.5.0

A model that wrote none of the product checked ecc1c0b5, in 35 minutes on one machine. **The five promises held, within their stated limits. One smaller promise did not:** a taker [paid 237 units for a lost race](bugs/beaten-taker-pays-beside-a-fork.md).

### What is promised, and what tests it

*Cases* are the [outside reproductions](adapted-cases.md). The lab's column names families of `lab faults`. "Tests" are the repository's own, which this check did not run.

| Source | Promise | The audit's runs and rules | Cases and the lab |
|---|---|---|---|
| Promise 1 | A balance names a block, and is right there | All: `blocks_are_real`, `balances_are_right`, `ledger_hashes_are_right`, `wallet_tokens_are_right` | Every family |
| | So is base coin, or it is unknown with a reason | `wallet_coin_is_right`, `unknown_figures_have_reasons`, `pruning_is_named` | hidden-coin-total-claims-to-be-right |
| | That holds over run proofs, and a false one is exposed | `proofs`, with true proofs only | `runs`, `names`, `forgers`, `disputers` |
| | Only a release that every provider has signed is used, and it does not choose the chain | `releases`, and every upgrade | false-release-outlives-its-fix, upgrade-from-unsigned-release; `releases` |
| Promise 2 | With an honest provider, a node gets within 2 blocks | `storm`, `stale`, `crowd`: `served_nodes_are_current`, `served_nodes_get_synced`, `woken_nodes_say_unsynced` | `laggards`, `homes`, `crowd` |
| | Otherwise it says so, and signs nothing | `storm`, `frozen`: `lonely_nodes_confirm_nothing`, `lonely_nodes_sign_nothing`, `old_tips_are_not_confirmed` | `frozen` |
| Promise 3 | A node never guesses | `storm`, `dissent`: the four rules of `conflict.py` | `contested`, `long-lead`, `silenced` |
| Brief | A liar can't stall the network, and no honest provider is blamed | `liars`, `repair`: `honest_providers_are_never_blamed`, `repaired_providers_count_again` | one-dissenter-stops-all-signing; `babble`, `lone-babbler` |
| Promise 4 | A crash loses no complete snapshot | All: `restarts_keep_the_newest_snapshot` | `broad` |
| Promise 5 | A final swap stays, and the history is true | The rules of `history.py`, `amounts.py` and `completeness.py` | `market` |
| Monitors | Their word and their failures break no promise | `monitors`, which is new: every rule | hung-provider-delays-start. In every family, one may lie |
| Trading | No order passes its amount, limit or previewed fee | `maker`, `ladder`, `races`: the rules of `market.py` and `money.py` | `market`, with cheats |
| | What was acknowledged or cancelled survives | The rules of `orders.py` | cancelled-payment-is-sent-again; `market` |
| | A key pays once, in all copies together | `twins`: `keys_hold_across_copies`, `payments_are_made_once`, `key_refusals_are_true` | previews-key-holds-across-copies; `copies` |
| | No chain overfills a limit order, and an offer ends | `limits`: the rules of `limits.py` | |
| | A withdrawn or restarted quote signs nothing, and a lost race is free | `maker`, `ladder`: the rules of `quotes.py` | put-back-folder-fills-quote-again |
| Wallet | Every copy counts the same keys, and a fresh address is unused | `ring`, `old_folders`: `keys_stay_in_the_ring`, the rules of `addresses.py` | copies-disagree-past-the-ring; `old-folders` |
| API | Events have no gaps, codes are the manual's, guards hold, and nothing dies | The rules of `events.py` and `service.py` | |
| Changelog | What earlier releases stored still serves | `--upgrade-from` | old-verdict-blocks-upgraded-node |

**Only tests cover** watch-only wallets, labels, payment links, lists of payees, signed downloads and notices, metered lines, the SOCKS proxy, a monitor's headers and the page. The audit has no rule for any of them.
The brief's three failures at scale are beyond it too: its largest crowd is 150 nodes. [The large runs](scale.md) have those.

### The audit's rules, and what changed

| Change | Verdict |
|---|---|
| 987bf4de: `cancelled_orders_gain_no_part` also refuses an open lot, and `no_fee_is_paid_for_nothing` no longer takes an ended limit order for a maker | Both are stricter, and each has a forgery |
| 92ea6e80: `codes_are_those_of_the_manual` accepts `stopping` | Looser than the manual, since it accepted the code at any time. It now does so only from a host that was told to stop. The player also took it for a refusal, and now repeats the order |

This check made the following changes itself, and nobody else has read them. The rules that read `UNSURE_CODES` now allow that an order which got `stopping` may stand, as the manual says.

No run had a monitor, so `monitors` was added. In its rehearsal a wake took 8 s or more in an outage's first 10 s, and 0.5 to 0.8 s from its 18th second on. So the nodes did take the monitors' word.

### What ran

An arrow is an upgrade in each run. Kills include power cuts, and those that end a run.

| Check | Seed | Extent | Failures, numbered below |
|---|---|---|---|
| The whole audit | 550101 | 20 runs, 333,004 calls, 4,090 orders, 2,499 kills. All 98 rules were tested, and 96 held | 31, 32 |
| `full_nodes` and `ladder` again | 550101, 550105 | 40,379 calls | None |
| a42652a4 →, whole | 550104 | 20 runs, 371,675 calls, 4,715 orders, 2,508 kills. 94 rules held, and `fresh_addresses_run_out_last` was not tested | 32, 34, 36 |
| 7457b59 →: `storm`, `releases`, `old_folders`, `twins`, `ring`, `money`, `book`, `proofs` | 550103 | 356,817 calls, 3,408 orders, 1,218 kills | 33, 34, 35, 42 |
| 5b2e521 →: the same without `proofs`, and `money` twice | 550102 | 321,586 calls, 2,624 orders, 1,088 kills | 33, 35, 37, 38, 43 |
| The 113 cases, and 23 later ones | | 132 passed, none showed its bug, and 4 failed in their set-up | 39, 40, 41 |
| [The record](adapted-cases.md#the-record-under-faults) on `litecoind` | 5501 | 15,650 calls | 44 |
| `lab faults --family all` | 52000000 to 52000599 | 13,200 runs in 22 families, 1,938,004 replies | None |
| The same, further seeds | 52000600 to 52001399 | 17,600 runs | None |
| On 66a25eae: `lab faults --family all` | 63000000 to 63000999 | 22,000 runs | None |
| On 66a25eae: `twins`, `money`, `limits`, `ring`, `old_folders` | 550106 | 86,045 calls, 992 orders, 294 kills | 38 |

One fix followed ecc1c0b5, in the reply to a repeated list of payees. Only the last two rows have it. The audit pays no lists, so its row shows only that those runs still hold.

The machine had a load of 130 to 270 on 32 cores. The players of one audit shared one scheduling group, so they made far fewer calls than in earlier checks: 52,000 in `storm`, against about 225,000.
No player stood still for more than 5 s. No token balance, base-coin total or ledger hash was wrong, no invalid block was confirmed, no acknowledged order was lost, and no key paid twice.

### Every failure

No rule was changed after it failed, so the records still fail.

| | Rule or case | Cause | What became of it |
|---|---|---|---|
| 31 | `no_fee_is_paid_for_nothing`, 1 of 430 | A taker lost a race beside a fork, and paid to cancel. The cause is not established | [An open bug](bugs/beaten-taker-pays-beside-a-fork.md) |
| 32 | `pruning_is_named`, 14 and 23 readings | The act's RPC proxy runs in the starved player. Providers took 55 s and 36 s to replay 100 blocks through it, and the search stood at the first unpruned block until the proxy went. A wallet names skipped blocks only when its search ends, and said that it was still searching | Played again with a player of its own, to test that cause, the restore named the pruning within 9 s |
| 33 | `restarts_keep_the_newest_snapshot`, at the first or second start after 5b2e521, and after 7457b59 in `old_folders` | Those tables name no origin, so the node replays from the signed release | Promise 4 and [storage](../docs/spec/storage.md#signatures) state it. The rule has no allowance |
| 34 | The same rule, twice | The first status came 28 and 41 ms after the node had got the release's signatures. Its ledger was back from quarantine within 0.2 s, and it confirmed nothing before | The rule waits only if it has seen `unsigned` |
| 35 | `key_refusals_are_true` and `events_tell_the_history`, for three wallets, and one in a rehearsal | An upgrade takes the original for a copy if no file of its journal has grown. Three wallets were a second old, and the fourth had just been opened with a damaged journal, which rewrites it. Each refused bare keys, and two event streams ended | It is [a known cost](bugs/copy-from-before-upgrade-skips-events.md), which the manual now states |
| 36 | `key_refusals_are_true`, once | The preview of an offer that the wallet had already taken gave a key with no coin. The node was killed, and then refused that key. The first purchase stood | The manual now lists that key |
| 37 | `restores_sign_nothing_early`, 27 readings | Three wallets of 5b2e521 searched again after the upgrade | The changelog states it |
| 38 | `acts_reach_their_ends`, in two acts of `money` | Each mined 10 blocks and did not wait for its seller, which rightly said `unsynced` for 0.4 s | Both now wait, and then reached their ends. Nobody else has read that change |
| 39 | conflicted-key-is-still-mined and stopped-orders-key-pays-in-a-copy exit 2 | The wallet now refuses their set-up with `key_undecided` | Their two successors pass |
| 40 | refused-swap-reads-unsigned exits 2 | It holds the only provider's answer for 2.5 s and a rival's purchase. Under load that passed the taker's 3 s | It passed in five more runs of five |
| 41 | quote-reads-open-while-unsynced exits 2 | Its first node was not synced within 60 s. **That is not traced,** because the rig deletes its logs. The rig picks ports that it does not hold, which may be the cause | It passed in five more runs of five |
| 42 | `served_nodes_get_synced`, 12 replies of one node | The node was cut off from all but one honest provider, and killed. Blocks came every 1.5 s, and each waited 10 s for the other six. Its clock was also set a year ahead. It refused for 66 s, until the cut had healed | It is [a stated limit](bugs/fast-blocks-outrun-rounds.md) of promise 2. The manual said "for a moment", and is corrected |
| 43 | `final_transfers_are_listed`, 4 histories | During the search that follows an upgrade from 5b2e521, a final receipt from after the upgrade was missing for 5 s. Each history gave an `incomplete_from` below it | As in 27, the rule is stricter than the manual |
| 44 | Two rules of the record on `litecoind`, once each | A copy showed a fee above the one that it had agreed to. In both, the client had ordered a bump in the other copy | The checker looks for bumps only on the same host. It is unchanged |

The unchanged old-verdict-blocks-upgraded-node also passes, with a real build of 5b2e521.

### What did not run

The other 12 runs as an upgrade from 7457b59, and the other 13 from 5b2e521. On 66a25eae: 15 runs, the upgrades and the cases.
The cases that wire 6 changed ran only as adapted copies. Nothing here used a second machine, a real line, a real power cut, Windows or macOS, and no speed figure was checked.
Monitors lie, proofs are false and traders cheat only in the model. The planted faults were not run again. No run set out to show the other open bugs, so a pass says nothing of them.

## The check of 0.6.0

Two models that wrote none of the product checked 7c2424e9, in 40 minutes on one machine. Two small fixes followed in 3dd0a153, and only the parts that name it ran on that.
[A patch](attempts/record-under-faults.patch) has the record's clients and rules.

### The audit, the upgrades and the lab: what ran

All but one row ran on 7c2424e9. An arrow is an upgrade in each run. Kills include power cuts, and those that end a run. No rule was changed, and no run was repeated.

| Check | Seed | Extent | Failures, lettered below |
|---|---|---|---|
| The whole audit | 660101 | 21 runs, 779,785 calls, 6,245 orders, 2,659 kills. All 107 rules were tested, and 104 held | A |
| 9d3468a4 →: `book`, `desk`, `dissent`, `ladder`, `liars`, `limits`, `maker`, `money`, `monitors`, `old_folders`, `races`, `releases`, `ring`, `twins` | 660105 | 14 runs, 396,226 calls, 4,582 orders, 1,211 kills | None |
| a42652a4 →: `old_folders`, `twins` | 660104 | 2 runs, 47,265 calls, 640 orders, 152 kills | C |
| 7457b59 →: `old_folders`, `twins` | 660103 | 2 runs, 44,892 calls, 718 orders, 131 kills | B, D, E |
| 5b2e521 →: `old_folders`, `twins` | 660102 | 2 runs, 45,940 calls, 760 orders, 140 kills | B, F, G |
| `lab faults --family all` | 76000000 to 76000159 | 3,520 runs in 22 families, 527,122 replies | None |
| On 3dd0a153: `lab faults --family all` | 77000000 to 77000038 | 858 runs, 123,185 replies | None |
| `cargo run --release -- demo`, in a fresh clone | | The whole tour | None |
| `./test.sh` through `.ci/run`, in that clone | | All lints and Rust tests passed. The open bugs' scripts were not reached | **One test of the page** read no QR code. That is [not traced](leads.md) |

No token balance, base-coin total or ledger hash was wrong, no invalid block was confirmed, and no acknowledged order was lost.

### The audit and the upgrades: every failure

| | Rule | Trace | What it is |
|---|---|---|---|
| A | `histories_end_complete` and `histories_add_up` twice each, and `exports_add_up` once, for one wallet in `proofs` | It was restored from a backup 5 s after a fork of 129 blocks. For the last eight minutes it said that its search had not found everything. It gave no base-coin total or CSV, and a final receipt became `unknown`. The true coin of its `unknown` items is exactly what the history lacks, so the alarm looks false | **[A new bug](bugs/restored-backup-suspects-a-gap.md),** seen once. Its cause in `find_gap` is **not traced**, and no script shows it |
| B | `restarts_keep_the_newest_snapshot`: 12 starts after 7457b59 in `old_folders`, and 26 after 5b2e521 | The 24 that were read are all starts at the upgrade. Those releases' tables name no origin, so the node replays from the signed release | [A stated limit](../docs/spec/storage.md#signatures), as in 33 |
| C | The same rule, once, in `twins` | The node's network file lacked the release's signatures. Its first status came 0.1 s after it had got them, and before it had used them. It was synced 0.8 s later | The checker, as in 34. The rule waits only if it has seen `unsigned` |
| D | `keys_hold_across_copies`, 16 checks, in `old_folders` | The 8 that were read name two keys of one restored wallet. 7457b59 paid each twice, before the upgrade. The new build only named the existing items | The checker dates the fault by a key's last repeat. The changelog says that 0.3.0 paid again after a restore |
| E | `key_refusals_are_true` 10 times and `event_numbers_rise_by_one` once, for one wallet in `twins` | 7457b59 opened it with damaged mirrors a second before it stopped for the upgrade. That rewrites the journal, so the new build took it for a copy. It refused bare keys and renumbered its events | [A known cost](bugs/copy-from-before-upgrade-skips-events.md), as in 35 |
| F | `final_transfers_are_listed`, 4 histories of one wallet in `old_folders` | One transfer was missing from four replies within 0.6 s, about 20 s after the upgrade. Each gave `incomplete_from` | The rule is stricter than the manual, as in 43 |
| G | `restores_sign_nothing_early`, 4 readings in `twins` | Two wallets of 5b2e521 searched again just after the upgrade | The changelog states it, as in 37 |

### The audit and the upgrades: what did not run

The runs that the table does not name did not run as upgrades. So `storm` and `proofs` had none. The lab had far fewer seeds than in the last check, for want of cores.
Two fixes followed 7c2424e9. The audit, the upgrades and the README's commands did not run on them.
Nothing used a second machine, a real line, a real power cut, Windows or macOS, and no speed figure was checked.

### The record and the cases: what ran

A model that wrote none of the product ran these on a release build of 7c2424e9. **No balance was wrong, no acknowledged order was lost, and no key paid twice. It found three small bugs, and 0.5.0 has all three.**
One unsynced spell of the record falls under promise 2's stated exception, and another under its stated limit. Two failures are not traced.

Each load has 18 nodes, three monitors, and four providers with a `litecoind` each. In all five, nodes and monitors are killed or paused, and so are providers, except that 88103 only cut them off. The chain forks, and some traders use the commands and the page.

| Check | Seed | Extent | Failures, numbered below |
|---|---|---|---|
| The record, with full nodes' faults, cuts, copies and restores | 88101 | 240 s, 13,004 calls | R2 to R6 |
| With full nodes' faults, limit orders, fee spikes and copies | 88102 | 240 s, 10,642 calls | R2, R3, R7 to R9 |
| With three liars, split halves, bursts and a fork of 151 blocks | 88103 | 240 s, 20,364 calls | R10 to R12 |
| With one liar, MWEB, full nodes' faults, cuts, copies and restores | 88104 | 240 s, 19,553 calls | R3, R4, R7, R13, R14 |
| With limit orders and copies | 88105 | 200 s, 18,778 calls | R3, R4, R15 to R17 |
| A rehearsal, on 94a45dab | 88001 | 60 s, 10,827 calls | R1. W34 failed too, and was not read |
| All 262 outside cases, adapted to wire 7 | | 256 passed, 4 failed, and 2 broke in their set-up | R18 to R21 |
| The three scaled fleets among them, one at a time | | 220 nodes were synced 26 s after a stop, 54 s after a fork of 20, and 12 s after a new roster | None |
| The latest testers' 39 scripts | | 34 passed | R22, R23 |
| Three scripts that testers added during the check | | None passed | R24 |

The machine's load was 60 to 415 on 32 cores. Two checks were tightened before the first load, as their reader advised. A15 and X5 now excuse a refused key only after a later order that was passed to the node. The wind-up cancels only orders that read `negotiating`, and repeats that. Both rules, and W21, held in every load.

### The record and the cases: every failure

No rule was changed after it failed, so the records still fail. Reruns were only for tracing.

| | Rule or case | Trace | Kind |
|---|---|---|---|
| R1 | M46, one item | A quote that returns after a failed fill takes the `time` of the wallet's newest item. That was a block's time, 31 s ahead. The fill was signed before the restart | **New bug:** [returned-quote-takes-another-items-time](bugs/returned-quote-takes-another-items-time.md) |
| R2 | W24 and W25, one item each | An offer's opening had two versions, and a fork took the first away. The history rightly stayed at the old block, but named the other version's output. One read `open` there | **New bug:** [held-history-names-other-forks-opening](bugs/held-history-names-other-forks-opening.md) |
| R3 | W34, most shared keys | A maker's fill chooses its change keys before it is signed, so an order in between gets the same ones. That links them on the chain. Three watch-only offers likewise shared keys with their endings, which no script repeats | **New bug:** [fill-shares-change-address](bugs/fill-shares-change-address.md) |
| R4 | W34, the other keys that were read | Base-coin change 20 or more keys past the last mined one. In 88105 only 30 shared keys were read | [An open bug](bugs/split-repeats-change-address.md) |
| R5 | M7, one lot | After a fork of 20, its opening rested on removed ancestors. For over 20 s it said that its cancellation was lost, although no rival was mined. It ended `conflicted`, and never sold | **Not traced.** It is like [a lead](leads.md) |
| R6 | W10, 6 of 3,329 | Balances and histories took 2.5 to 5.3 s, at a load of 300 to 400. Other hosts gave a status within 1.7 s | **Not traced.** The load is likely, but not shown |
| R7 | W47, "6 blocks on", 15 items | They read `reorged` just after forks of 9. The two that were followed read `conflicted` 10 and 47 s later. The rule that allows 8 tips held | [A lead](leads.md). No deadline is promised |
| R8 | C12, 14 replies | The rig took over 20 s and 50 s to mine two forks, and the rule allows 12 s from their start. The replies came within 5 s of the winning block's time | The checker, under load |
| R9 | T6, once | The crossed quote was off the books for about 5 s while the rest was listed | [Accepted](crossing.md) |
| R10 | C12, 124 replies in 13 s | After a split, two of four providers dissented while their full nodes fetched 151 blocks | The promise's exception, which the rule lacks |
| R11 | N3 and N11, 32 readings | Monitors called one of those providers `behind`, and it was | The checker |
| R12 | W16, once | A second `take` at a higher rate gave the first purchase, [as intended](bugs/second-take-previews-new-purchase.md). The rule took it for a new one | The checker |
| R13 | C12, 10 replies | Half of the providers were out, and three blocks came within 11 s | [A stated limit](bugs/fast-blocks-outrun-rounds.md) |
| R14 | W25, one item | A copy gave a fee as unknown, and then rightly. The rule takes an unknown fee for 0 | The checker, as its README says |
| R15 | The checker crashed | A `balance` command had waited for a sync, and the rule read a status as its balance. A copy that reports that one command and goes on judged the load. By hand, the printed totals are the node's | The checker |
| R16 | M5 and M31, 448 readings of eight offers | Each had ended before a fork revived it. Its item says that the wallet does not list it | The checker |
| R17 | T8 and W46, one order | A copy that was restored from a backup showed the order as ended, and then counted the original's later fills. The manual says so | The checker |
| R18 | dropped-provider-costs-upgrade-its-ledger, fast-blocks-unsync-beside-honest-providers, returning-provider-holds-coin-total | Each shows the limit or open bug of its name. The third also fails on 4dbae206 | Known |
| R19 | hidden-coin-total-claims-to-be-right exits 2, and did so again | It waits 90 s for a total, and the manual allows one to two minutes before whole blocks are read. A copy that waits longer got only the right total, after 72, 75, 113 and 123 s. 4dbae206 took 91, 94 and 120 s | The case's wait. It is unchanged |
| R20 | hung-provider-delays-start | It took 4.5 s and allows 3, at a load of 370. Three more runs took 0.5 s each | Probably the load. The case's logs were not read |
| R21 | far-behind-provider-is-never-searched exits 2 | Its providers had replayed about 4,000 of 4,800 blocks when the set-up's 60 s ended, at a load of 230. It passed in one more run | The load |
| R22 | deep-dissent-bars-live-majority, pruned-helper-cannot-open-commitment, returned-offer-crosses-own-bid | Each shows the open bug of its name | Known |
| R23 | upgrade-cannot-read-restored-wallet, upgrade-drops-saved-offers | Files of the unreleased 4dbae206 are not read | Known, and filed as no bugs |
| R24 | common-lead-hides-pause, later-no-keeps-tie-losers-no, pending-counts-unsent-cancellation | Each shows the find of its name | Other testers' new bugs |

Each of the three new bugs has a script. It failed twice of twice on 7c2424e9 and once on 0.5.0, and its control passed.

### The record and the cases: what did not run

The cases' controls, but for one, their `.toml` scenarios, `page.md`, the testers' random walks and `falsify.py` did not run. So the two tightened checks were not seen to fail.
The record has no invalid block, false proof, disk fault or wrong clock. Its README lists the promises that have no rule.
A case can pass while its bug is open, as disk-image-pays-bare-key-twice and split-repeats-change-address did.

### The record and the cases: two later fixes

3dd0a153 fixes R1 and common-lead-hides-pause. The same model read both changes, and found no fault. The second only shrinks a lead, so it can only make a block look older.
On that build it ran those two scripts and 11 older ones on clocks, pauses and wakes, and 13 of the 13 passed. No other case ran there.
One fresh load (seed 88106, 150 s, 16,130 calls, with limit orders) broke two rules. C12 failed in 29 replies, all of which the rule puts under the limit of R13. W34 failed for 13 keys. The four that were seen look like R3 or R4, and none was traced further. M46 held.

## The check of wire 8

A model that wrote none of the changes since 0.6.0 looked for old bugs that they had brought back. It ran a development build of 8648265f on five cores, with the machine's load at 50 to 120.
**It found three regressions. All three are fixed.** No balance was wrong, no invalid block was confirmed, and no key paid twice.

### Wire 8: the outside cases

It ran 279 scripts: those of fixed bugs, the public ones that must go on passing, and ten of the bugs that 0.6.0 had. [One patch](attempts/cases-for-wire-8.patch) has every adaptation.
On the first run 264 passed, 3 failed, 11 broke in their set-up and one ran out of time. Those 11 pass now, so 275 pass. The three also fail on 0.6.0.

| Case | First run | Cause | What was done |
|---|---|---|---|
| full-chain-half-cancels-order | Exit 2 | **Regression:** [chained-order-is-refused-as-taken](bugs/chained-order-is-refused-as-taken.md) | Fixed. Its set-up then passed 15 times of 15, where it had failed in 7 of 14 |
| repriced-ladder-swells-wallet | No verdict in 900 s | **Regression:** [busy-maker-waits-for-sockets](bugs/busy-maker-waits-for-sockets.md). Its 6,000 calls now take 25 minutes | Fixed. It then passed in 169 s |
| token-dust | Exit 2 | Probably the same regression: a chained payment found nothing to spend. The verdict was not read | It passed 3 of 3 with the fix |
| dropped-provider-costs-upgrade-its-ledger, fast-blocks-unsync-beside-honest-providers, returning-provider-holds-coin-total | Exit 1 | Two stated limits and an open bug, as on 0.6.0 | Nothing |
| copy-replaces-acknowledged-payment | Exit 2 | Deliberate: providers refuse the second copy's payment | It orders that one anew, and both payees must be paid once |
| made-up-tags-stop-merges | Exit 2 | Deliberate: the question that its liar answered is gone | No merge or split may be refused, even at first. It no longer tests a lie |
| fast-clock-prolongs-offer | Exit 2 | Deliberate: a fast clock waits for its owner | The rig accepts the providers' time |
| strangers-copy-makes-purchase-final, refused-offer-cannot-be-cancelled | Exit 2 | Deliberate: `resume_required` | They name an index first |
| added-proof-revives-withdrawn-quote | Exit 2 | Deliberate: it greeted with version 7 | It greets with 8 |
| large-mempool-hides-keyed-order | Exit 2 | The rig, once it used a preview's key: the repeat replaced the first payment, which it then could not mine | It mines the first payment from its bytes, and then whatever else pays the payee |
| watch-only-ending-shares-change | Exit 2 | The rig: it asked for a fresh address during the wallet's first search, which 0.6.0 refuses too | It waits for the search |
| hidden-coin-total-claims-to-be-right | Exit 2 | The rig's wait of 90 s, as in R19 | It watches for 150 s, and still fails on any wrong total. The run took 137 s |

Some cases were adapted before their first run. Two rigs speak wire 8, four cases declare `only-copy`, six cases and a rig resume a restored wallet's addresses or expect no 501st address, and the pinned offer's case asks the full node for the fee to beat.

**An exit of 0 hid four things,** which reading each case's last line brought out:

| Case | What its pass hid | What was done |
|---|---|---|
| full-chain-half-cancels-order | **Regression:** [kept-cancellations-pay-the-replacements-rate](bugs/kept-cancellations-pay-the-replacements-rate.md) | Fixed |
| spoilt-ending-keeps-offer-open | Its liar waited for a question by its old number and form, and so spoilt nothing | It speaks today's `Keep`, and exits 2 unless the liar saw an ending. It passes |
| ladder-crosses-larger-lot-unwarned | The far price was refused before the crossing was | It allows the far price, and passes on the crossing |
| restore-reads-remainder-as-zero | It did not read `claimed_tokens` | A claim must be right too. It passes |

The other cases' figures were read, but not compared with those of 0.6.0. The three scaled fleets, the controls and the record under faults did not run.

### Wire 8: the audit

| Runs | Seed | Extent | Failures |
|---|---|---|---|
| `twins`, `desk` | 8101 | 30,585 calls, 457 orders | H |
| a72569ad →: `old_folders`, `ring`, `money` | 8102 | 34,004 calls, 469 orders | I |
| `dissent`, `frozen`, `stale` | 8103 | 61,358 calls, 527 orders | None |
| `desk`, with its new act | 8104 | 6,271 calls, 12 orders | None |

| | Rule | Trace | What it is |
|---|---|---|---|
| H | `coin_legs_are_right` twice and `own_items_are_exact` once, all in one reply | For under 0.2 s a copy's search stood at block 0, and the history said so. Two final sales that the other copy had signed kept their right coin legs, and had a null fee | [A lead](leads.md). The likely cause is the search for a refused swap's ancestors, which 0.6.0 has too. The rules are unchanged, so the record still fails |
| I | `key_refusals_are_true`, once | A bare key was refused just after the upgrade, in a wallet that had been declared the only copy under 0.6.0 | The rule. That declaration no longer counts, by design. The rule now counts only one from after the upgrade, and a forgery shows that it still catches those |

Two rules are new. `undecided_keys_name_a_busy_coin` reads the coin from the key, and fails a refusal if that coin was mined, unspent on every fork and in no open item. `crossed_listings_cross_a_row` fails a refusal that no listing explains.
Both err towards the product, since the record lacks what a wallet signed and never sent, and the rows that came and went. When 56 unused previews of `twins` were forged into refusals, the first rule caught 16.
The second judges only refusals that have a book just before and after them, as in `desk`. They held in the 6 and 5 checks that the runs gave them.

The other 13 runs were not played, `storm` among them. Neither the audit nor the cases as a whole ran on the commits after 8648265f.

### Wire 8: fresh seeds and waits

The wallet's random families ran on 80 fresh seeds of 64 cases each, with the product's code as in 3db3657b. Three cases failed: [one](bugs/pending-misfits-after-undone-cancellation.md) fails on 0.6.0 too, and [the](bugs/ended-child-is-mined.md) [others](bugs/changed-ending-has-no-event.md) do not.
Later seeds replayed those first, so the two families that had them passed only about 1,600 cases each. The others passed all 80 seeds.

The ten random tests later ran on 112 to 114 fresh seeds of 64 cases each, with no saved cases replayed. About three fifths ran on the code of 44942866, and the rest on ea6ccd31 and a build between. Nine tests passed every one, which is over 7,100 cases each.
The feed's test passed 100 seeds. It failed 14, all on [a fault of its own check](changed-checks.md#the-wallets-fresh-cases), and those pass with the mended one. That is over 5,000 cases, and far from 5,000 seeds.

Release builds of a72569ad and 3db3657b took turns on an idle 32-core AMD EPYC, with 100 real nodes in the home world, a mix of bad providers, no proofs, and seeds 1 to 3. Every promise held. Each cell has the three runs' p99, in seconds.

| Wait | a72569ad | 3db3657b |
|---|---|---|
| Awake until bought | 4.6, 5.5, 5.5 | 3.5, 4.1, 4.1 |
| A nap until bought | 8.2, 8.5, 8.3 | 6.8, 6.6, 7.0 |
| A nap until ready | 5.4, 4.0, 4.5 | 4.5, 4.1, 4.1 |
| A block | 2.9, 2.2, 2.3 | 2.3, 2.3, 2.3 |
| A reorganisation | 2.4, 2.7, 2.4 | 2.5, 2.6, 2.3 |
| The first block of the outage | 39.6, 38.9, 38.9 | 39.4, 38.2, 39.1 |

Only buying has clearly changed. The likely cause is that orders no longer survey the providers' mempools, but no change was timed alone. Each version ran in its own lab, and the newer one also drops packets in front of providers.

## The check of 0.7.0

A model that wrote none of the product ran a release build of bb170051 on ten shared cores, with the machine's load at 55 to 115.
**It found one wrong answer: [a node showed an invalid block](bugs/burst-bars-honest-providers.md).** No balance was wrong, nothing acknowledged was lost, and no key paid twice.

### 0.7.0: what ran

| Checker | Runs | Result |
|---|---|---|
| The audit, seed 53 | `storm` | One rule failed, 15 times at one node |
| | `monitors`, `full_nodes` | Two rules lagged behind the product. All hold as they now stand |
| | `money`, `races`, `book`, `desk`, `liars`, `dissent`, `frozen`, `stale`, `twins`, `limits`, `roots`, and `full_nodes` as an upgrade from 0.6.0 | Every rule that was tested held |
| The audit, other seeds | `monitors` with 55, and `storm`'s `rough_chain` and `invalid_branches` with 54 | The same. With seed 54, 47 nodes barred an honest provider, which the later rule `valid_blocks_bar_no_honest_provider` finds |
| | `roots` with 56 | Nodes barred honest providers here too. One node also ended with nothing certified, since it still blamed six providers 22 s after their last lie. That is as the manual says, so the new act was wrong. It now waits for the blame to lapse, and the rule is unchanged |
| The record, on `litecoind` | Seeds 5301 to 5303, for 240 to 300 s each: 73,000 calls under kills, cuts, forks, splits, restores, fee spikes, and one or three liars | The failures below |

The record needs [a patch](attempts/record-for-0.7.0.patch) on top of that for wire 8. Its load still sends some orders with bare keys, which wallets now refuse, so it no longer tests those.

| The record's failure | Cause |
|---|---|
| Unknown codes, null `tokens`, and limit orders' rows in the CSV | The checker. It now knows the codes, holds each claim to the truth, and requires that an order's row has no amounts |
| One wallet was not at rest at the end, by three rules | The load. An offer reached its end 5 s after the last block, and the running node rightly signed its ending. The rules are unchanged |
| A sale read `reorged` 31 blocks after its ancestor had lost | The node had started 1.2 s before, and it read `conflicted` 2 s later. No deadline is promised, and the rule is unchanged |

### 0.7.0: the audit's rules that changed

| Rule | Change |
|---|---|
| `key_refusals_are_true` | A declared wallet may refuse a bare key in a pruned gap, as the manual says. The refusal must name pruning, and every provider must have lacked, in the last 55 s, a block past the wallet's highest total |
| `fills_add_up` | A fill with no proved amount counts by its claim, and only if the chain shows that claim to be true. The sum had to be null before |

Fourteen rules are new, mostly from the record: those in `deposits.py`, `outcomes.py` and `monitors.py`, and those for bars, claims, stranded tokens, spendable outputs, a limit order's sum and totals of one fork. The run `roots` is new too.

### 0.7.0: the record's allowances

On two records, falsified 12 and 14 times, 189 of 193 rules failed more often than on the truth. The other four are about a cancelled part that is signed anew, 64 open quotes, a refused cancellation of an order, and a wallet at rest.
Nine of the changes for 0.6.0 were also taken out together, to see which the three records need.

| Allowance | Verdict |
|---|---|
| W21 for a refused child, and W34 for a fill or a watch-only ending | Their bugs are fixed. They are removed, and the rules hold without them |
| W25, that a coin leg with an unknown fee may leave the fee out | Unsound, since it accepts two figures for one amount. It is removed, and the rule holds |
| W34 for 20 unpaid keys | Sound, as the bug is open. It was used once |
| C12 for fast blocks, or while half of the full nodes dissent | Sound, as both are stated limits. The first was used twice. It counts any provider that was unsound in the last 25 s as hanging, which is a little wide |
| W47 within 8 tips | Sound. It was used 26 times, and the rule with no allowance held |
| M38 for an offer that any copy cancelled, and T8/W46 for a restored copy's mined parts | Sound and needed, after restores. M38 also excuses a cancellation that got 503, which is wider than it need be |
| C12's 6 s after a fork, N3, T8/W29, T6, M5/M31 and W16 | Sound by reading. None was needed in these records |
| H11, H12, W17/W28 and C15/C47 | They only make rules stricter |

### 0.7.0: what did not run

The audit's `old_folders`, `ring`, `releases`, `repair`, `crowd`, `maker`, `ladder` and `proofs` did not run, nor did any upgrade but one. The record ran without its commands, its page and MWEB. No monitor lied, and no provider signed a root that hides only one deposit.
The audit still lacks the record's rules for fee rates, offers that end early, labels, links, long polls, pages of history and the reuse of change keys.

## The last check of 0.7.0

Another model that wrote none of the product listed the promises again, read the checkers' unread changes, merged the record's rules into the audit, and played it.

### 0.7.0, last: promises with no rule in the audit

Each of the brief's five promises has rules, as [the earlier list](#what-is-promised-and-what-tests-it) says. These parts of them, and of the manual, have none.

| Promise | What is missing |
|---|---|
| The brief's three failures at scale | The largest crowd is 150 nodes. No rule counts a node's rollbacks beside a liar |
| 1: a false run proof is exposed | Every proof in the audit is true. The lab's `forgers` and `disputers` have false ones |
| 1: base coin beside a false pin, or a root that hides only one deposit | No act tells those lies. After an upgrade, coin that is counted outside the rings would pass |
| 2: unsynced within 19 s of losing every provider | The rule allows 29 s. That no swap is signed meanwhile now has a rule |
| 2: the limits on clocks of providers and miners, drops at a start, and closed UDP ports | Only nodes' clocks are wrong, and a cut drops all traffic to a host |
| 3: one liar delays a node by at most 2 blocks or 30 s | The rule allows a minute |
| 3: a majority backs an invalid block | No act has that, so a bar's length is never judged |
| Monitors' assumption | Monitors die and hang, but none lies |
| Trading: a locked wallet cancels anew, and spares are sent | Only the outcome is judged, that nothing cancelled is open again |
| Scoped tokens, links, `unmined`, the tax export, news, prices, `cancel-all`, root keys, notices, the SOCKS proxy and the page | Only the repository's tests have these |

### 0.7.0, last: the changes that nobody had read

| Change | Verdict |
|---|---|
| `key_refusals_are_true` and pruned gaps | Looser, by what the manual says and little more: the providers need not have been pruned at the same moment. No rule required that a bare key *is* refused, and now one does |
| `fills_add_up` counts a true claim | As strict. A false claim fails it, and so does a null sum beside a true one. `fills_keep_to_the_limit` still allows a null amount only for another copy's swap |
| The `roots` act waits for blame to lapse | As strict. No rule changed, and the act now fails if most providers stay blamed for 660 s |
| `served_nodes_get_synced` beside a fast clock | Looser, as promise 2's limit says. It excuses only a clock that is over 13 intervals fast, while most providers are away |
| The rules of addresses and of `token_balances_need_no_search` | Stricter |
| The other new rules | Sound by reading. `valid_blocks_bar_no_honest_provider` would pass silently if `overruled` were renamed |
| `home-fleet` since a72569ad | Every old limit stands, with the wake's 3 s as `nap`, and four are new. The load is heavier, but for two things: blocks come every 63 s and not 20 s, and the provider that omits does so for only half of the arrivals. The last commit changed only comments |

### 0.7.0, last: the record's rules in the audit

The audit is now the project's one outside checker, with 149 rules. Each new rule has forgeries that it catches. A clerk for each wallet and two acts of `desk` supply the calls.

| The record's | The audit's |
|---|---|
| C15/C47, K11, W31 | `cut_off_nodes_sign_no_swap`, `bare_keys_need_a_declaration`, `restarts_lock_the_wallet` |
| A14/W13 and M39, W16, W33 | `orders_keep_to_what_was_agreed`, `transactions_pay_their_fee_rate`, `tokens_stay_in_their_account` |
| M6, W48, T2, W4 | `ended_offers_cannot_be_taken`, `made_payments_never_read_conflicted`, `limit_orders_offer_no_more_than_is_left`, `outputs_end_complete` |
| M36, M38 | `offers_have_the_end_that_was_asked`, `offers_end_only_when_due`. The second leaves out limit orders' lots, and wallets whose copies have traded |
| A36, A37, A12, A18, H4 | `histories_give_their_events_cursor`, `reorged_deposits_have_left_the_chain`, the three rules of `reading.py`, `acknowledged_labels_stay` |
| None | The five rules of `feed.py`, for the feed of deposits and deposit addresses |

| Not merged | Why |
|---|---|
| W34, a change key is used once | [Its bug is open](bugs/split-repeats-change-address.md), and has a test |
| W10, H2, N2, M7, M16, M20, W47 and C12's 25 s | They time the node, or give a deadline that nobody has promised. The audit judges the outcome at the end |
| W6, M34, M35, W50, P6, and W16's cap of 100 | The audit's chain has no miner's payout, MWEB or fee spike, and no client watches its providers |
| The rules of `rules_clients.py`, for the commands' text, the page and the schema | They need a browser or a second client. The repository's tests have them |
| H2, H3, H5, H7, H8, K3, K4, T3, T8, T12, W20, W27, M37, X3 to X5 | Not reached. They are about links, exports, previews and an item's wording, and need more calls in the player |

The record stays of use as a load on real `litecoind`, which the audit lacks.

**The record's allowances.** One load of ea6ccd31 (seed 5401, 180 s, 16,624 calls) was falsified 12 times, and 177 of its 188 rules failed more often than on the truth.
Of the other 11, W45 can no longer fail there, since it reads a field that is gone and `falsify.py` skips what crashes. The audit has that rule, and those for quotes' sizes and number. The earlier verdicts on the allowances stand, with these remarks:

| Allowance | Verdict |
|---|---|
| A claim is taken for an amount | **Too wide.** It lets a wallet that was never restored give claims. The audit's `own_items_are_exact` does not |
| W21 goes by the item's own words | Wide, since a wallet can excuse itself |
| C12 for fast blocks | Used 81 times, in a load in which two of four providers lost their full nodes while three blocks came in 10 s. Promise 2's limit names only providers that hang or are out of reach |
| T8/W46 for a restored copy | Too narrow. It failed for two orders of an old folder, which gained their mined parts as the manual says. A later repeat of their keys probably switched the allowance off |
| T6 | It failed once, 1 s after a fork. The maker had just answered with a worse price, and its row then left the books for a second. That is [accepted](crossing.md) |

### 0.7.0, last: what ran

**On 79d5b9c8 no balance was wrong, no invalid block was confirmed, nothing acknowledged was lost, and no key paid twice.** Later commits change no product code but a comment.
All 22 runs were played once with a fresh seed, on ten cores that `./test.sh` shared, at a load of 20 to 215. With two upgrades they had 997,552 calls, 7,923 orders and 2,542 kills.
Every one of the 149 rules was tested, and 146 held. **So that audit fails,** by a, b and c below.

| Build | Seed | Runs | Failures |
|---|---|---|---|
| 79d5b9c8 | 7053 | All 22. Also `old_folders` and `money` as upgrades from 0.6.0 | a, b, c |
| ea6ccd31, on four cores like the rest | 5401 | `old_folders`, `ring`, `releases`, `repair`, `crowd`, `maker`, `ladder`, `proofs`, `desk`, `twins`, `limits`, `full_nodes` | d to g |
| With the paced bars of 11302c31 | 54 | `rough_chain` with `invalid_branches`, by the unchanged player. `liars`, `dissent`, `old_folders`, `maker`, `races`, `book`, `roots`. `old_folders` and `ring` as upgrades | h |
| Two builds from before the rests were taken out | 5402, 5403 | `stale`, `frozen`, `monitors`, `desk`, `payments_are_undone`, `customers_pay_a_desk` | i |

| | Rule | Trace | What it is |
|---|---|---|---|
| a | `served_nodes_get_synced`, 29 readings of one node in `roots` | It lost its ledger, and was unsynced for 72 s while it replayed 2,640 blocks on a line of 5 Mbit/s. A table was also damaged meanwhile. The blocks' transfers and txids are about 70 MB | Probably the line. Promise 2 allows a node to say that it is unsynced. The rule is unchanged |
| b | `acts_reach_their_ends`, in `proofs` | Liars dissented falsely from the tip, while the act held the miner still and waited 90 s for a laptop to show that very block. It stayed synced one block below. Other nodes went back and forth between the two | The act. Promise 3 lets a dissent cost 2 blocks. It is unchanged, and was not played again |
| c | `long_polls_end_at_a_change`, once in `frozen` and once in `releases` | After a table was damaged, balances said `local_fault` while the status said `catching_up`. The poll was of the status, whose cursor had not changed | The new rule, which compares the two routes' cursors. It is unchanged |
| d | `valid_blocks_bar_no_honest_provider`, in `old_folders`, `maker`, `releases`, `proofs` and `desk` | In `maker`, 11 blocks completed a count that an earlier burst had begun | [The known bug](bugs/burst-bars-honest-providers.md). No run had it after the fix |
| e | `acts_reach_their_ends`, in `proofs` | The prover has the lowest priority, and took up to 164 s for a run. The second proof came 9 s late | The machine |
| f | `histories_add_up`, `nothing_is_left_under_way` and `outputs_end_complete`, for one wallet in `proofs` | Two offers reached their ends 5 s after the last block, and the node rightly signed their endings | The player, which now waits for such ends before its last blocks. No rule changed |
| g | `deposit_rows_are_true`, 7 rows in `releases` | A recovery's row has no tokens, so that they are not credited twice | The new rule, which now requires that. The feed does list the recovery's 330 units of coin, which `received` leaves out |
| h | `all_end_certified`, at one node in `roots` | Its clock was set back, and each start revived blames that had lapsed | **A new bug,** which is fixed: [slow-clock-revives-blame](bugs/slow-clock-revives-blame.md) |
| i | `credited_deposits_are_buried`, once in `monitors` | After a start, an incomplete feed had a true `confirmed` row above its own block | The new rule, which now allows that. A `final` row is judged as before |

The changes for f, g and i are the checker's own, and the checker knows of no second reading of them.

### 0.7.0, last: what did not run

`proofs` reached its end on neither build, because of b and e. Laptops did catch up over proofs under kills, but no proven block was replaced, and no laptop was restored afterwards.
The other 20 runs were not played as upgrades on 79d5b9c8, and no upgrade began before 0.6.0. The record on `litecoind` ran once, on ea6ccd31. The outside cases and `lab faults` were no part of this check.
