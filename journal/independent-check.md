# An independent check of the promises

The lab's checker and the product grew up together, and could share a blind spot. This check was made by a model that wrote
none of the product, with a client and a ledger of its own. Its verdicts and its sorting of failures are model-labelled.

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

Not checked here, and left to the repository's own tests: recoveries, power loss, full disks, wrong clocks, partitions, rosters,
archives, a full node's restart, the page, and every speed figure.

## Method

A Python script started 7 providers and 30 nodes on one shared machine. Four providers and 28 nodes were the plain `kestrel provider run`
and `kestrel node`; three providers and two relays lied, changing among 17 ways. A block of 120 transfers came about every 1.5 s,
with full blocks, bursts, ties, reorganisations of 1 to 8 and of 25 blocks, and invalid branches. About once a second a host was
killed, stopped, paused, or restarted with flipped, cut, missing or old files. Eight wallets sold, took, quoted, paid, bumped and
cancelled throughout, over HTTP and the command line. Then only liars were left, then nobody, then one honest provider. Last,
three wallets were restored from their words.

A second script computed the ledger, its hash and each wallet's base coin on every fork, from raw blocks and `docs/protocol.md`
alone, and judged the record. The *probe* is a fixed walk through the rest on a quiet network. None of the three is in the repository.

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
