# Changed checks, and the arguments that no fix is possible

A model that wrote none of the changes read every removed or altered line of a test, scenario, checker, audit rule or planted fault from 7457b59 to 8360ead. It built and ran nothing,
so the fixes that it proposes are untried. Renamings and changes of signature are left out.

## Wrongly loosened

| Check | Why | What restores it |
|---|---|---|
| The wallet's random tests have a fixed seed | That was to follow 600 clean fresh runs, and [3 of the last 30 failed](bugs/K22.md) | Fix those two faults, and draw fresh seeds until 600 runs pass. K22 is open until then |
| The page's suite adds a lasting bid (`keepBid`), and accepts its price | The workload was changed after 7 of 192 sales found no bid, and the cause was not traced | Remove both, and trace the `no_match` |
| `Trader::audit` | It is stricter in that it always runs. But with nothing pending it was exact, and now any signed, reorged, cancelling or dropped item may count or not | Keep the new check, and put the exact one back beside it |
| `assert_agrees` accepts a payment to oneself that the original does not list | Any cancelled item with a large enough fee excuses it, and an unknown fee always passes | Require that it spends an input of that item, whose fee covers both cancellations |
| The lab installs the release for every real host beforehand | Real runs skip the installation, and the copy that a first start now makes | Do so only for hosts that start from a template |
| The new family `silenced` no longer mines 5 or 10 invalid branches, and strikes 30 s later | The model is said to be unable to play such rivals, but nothing as strict replaces them, and the delay has no stated reason | Let the model mine rivals of equal work, put the loop back, and explain or remove the delay |

## Looser, as the cost of an ordered fix

| Check | The fix |
|---|---|
| `providers-gone` (1.5 to 12 s), `providers-vanish` (3 to 13 s), three tests in `rounds.rs` | The absent are asked again about each block |
| Two tests in `disputes.rs` and the model's `liars_who_dispute_true_proofs_…` allow a rollback | An unsettled dispute is retaken without proofs |
| A further 25 to 45 s for the total in `annexes.rs` and two tests of `lookups.rs`; an older total in `searching.rs` | A total waits for every provider that is heard. The old deadlines still hold for the search |
| An older history in `false_proofs.rs`, `missing.rs`, `copies.rs`, `random.rs` and the twin of `restoring.rs` | A history stays at its last right block |
| Two tests in `crashes.rs`, and the lower block of `restoring.rs` | The wallet follows the node down. A final swap must still stay mined |
| `random_market.rs`: the owner cancels a fill that the fee budget can't pay for, and such a fill may stay open | A taker can't set a maker's fee. Two other allowances are gone |
| The honest relays of `shares.rs` have a /24 each; the QUIC pause takes a crowd | One network group gets one share, and one address pauses only itself |
| The page's journey confirms a new preview, repeats "Restore again", and needs the link after a restart | Orders keep to what was agreed, a search must end first, and a tab's token ends with the node |

Tests with 13 liars were to pass unchanged. Those in the second and third rows did not, because two other ordered fixes rule out what they required.

## As strict

| Check | Note |
|---|---|
| Audit: `outcome_unknown`, event numbers, `fills_add_up` | They follow the new replies |
| The silent maker, the crashed taker, the lost reply, `only_a_sweep_pays_…` | They require the new words in place of the old |
| `the_wallet_is_guarded_…` waits for a total | An unknown total is a right answer, and the comparison is the same |
| `assert_agrees` reads an offer that was never opened as a payment to oneself | The chain shows no offer |
| `Trader::flush` saves after each verdict | A node does so |
| The page's double click and own rows; new labels | The clicks and assertions are the same |
| The prompt for words, a provider's early move, the prover's log, the audit's verdict file, the listings, the fuzzers | They follow the new behaviour |
| Planted faults | `3-dissent-ignored` also waives inquiries, and `trading-unsaved-quote` also drops a new record. Each plants the same fault in the new code. The rest only moved |

## Stricter

| Check | What it no longer excuses, or now requires |
|---|---|
| The checker of conflicts, and its tests | A partition, a repair, a tie or a lead of 6 |
| The checker of freshness, and `a_node_that_has_lost_every_provider_…` | 29 s without a provider, in place of 55 |
| The checker of wallets, and `_has_honest_filters` | A wrong total while a provider is unheard, or just after a start |
| The model's trader and the historian | An offer's opening listed as a swap |
| `exports_add_up`, `sums`, `payments_are_made_once` | Empty cells, and a payment that was refused with `storage` |
| `making.rs`, `cheating.rs`, `World::send` | A removed case is back, a tie is exact, a swap must end, and fee limits apply |
| Three tests of `restoring.rs`, now one | Amounts must be known after a restart |
| `signing.rs`, `one_provider_that_cannot_name_…`, the model's added seeds | A hung provider answers no nonce, and 13 backers lose |

## Arguments that do not hold in full

Each of these is open, for the part named.

| Argument | What it misses | A fix |
|---|---|---|
| [K11](bugs/K11.md), first case, and [K13](bugs/K13.md) | The bytes are the same only because the node asks for no evidence. Honest backers can show that a block's scripts are valid, and liars can't | For a disputed or thinly signed block, fetch witnesses and spent outputs with their Merkle branches, and run the scripts. Let a dissenter prove a double spend. A double spend that nobody reports remains |
| [K9](bugs/K9.md) | It shows that some wait must end, but not that it must end at 1.5 s | Wait the whole 10 s, which costs only speed |
| [N25](bugs/N25.md) | That a coin was mined, or that its spend was, can be proved | A yes carries the parent and its branch, and a no the spender and its branch. Only mempools remain |
| [A folder that is put back](bugs/put-back-folder-forgets-a-withdrawal.md) | That sheets lapse, and that quotes return unasked, are choices of this design | Providers keep a signed withdrawal until the quote expires, and the node asks first. Or quotes wait for their owner after a start |
| [K8](bugs/K8.md) | The wallet has the words, so it can tell the two worlds apart. That only takes time | Let the owner of a restore raise the 10,000 |
| [An unopened table](bugs/unopened-table-costs-replay.md) | The snapshot is complete, and promise 4 names the newest. Refusing to start is not the only other choice | Try the `open` a few times first |
| [Whole blocks](whole-blocks.md), last paragraph | A sweep that reads as a receipt is a wrong line, and waiting costs only availability | Give the amount as unknown until the block is whole, or fetch the parents of its inputs |

## Arguments that hold

| Argument | Note |
|---|---|
| [Whole blocks](whole-blocks.md), the dead provider | Only given that a wallet does not download every block, which the argument should say. A whole block does prove absence |
| [K11](bugs/K11.md), second case | For a fault that no evidence shows |
| [K10](bugs/K10.md); [N6](bugs/N6.md) | No clock or signature tells the worlds apart |
| [N24](bugs/N24.md), [N26](bugs/N26.md) | Nothing proves what a mempool holds, or who owns a key |
| [N30](bugs/N30.md) | One honest provider must be enough against a false proof |
| [N35](bugs/N35.md), [throttled UDP](bugs/throttled-udp-delays-sync.md) | They cost a bounded time, and no answer |
| [Snapshots of a fork that was left](bugs/left-fork-snapshots.md) | A snapshot that was removed is not the node's newest |

## What was restored

A second model that wrote none of the changes gave the same verdicts on the seed, the page's bid and the wallet's audit, and named one more: the market's random test excused a swap that waits for a fee budget.

- Restored: the wallet's random tests have no fixed seed, the page's tests have no bid of their own, and [that excuse is gone](bugs/unbudgeted-fill-stays-open.md). No random case ends early.
- Restored: `Trader::audit` is exact when nothing is pending. `assert_agrees` excuses only a payment that spends an input of a cancelled item, whose fee covers both cancellations.
- Restored: the lab's fresh hosts install the release themselves. The family `silenced` mines up to 10 rivals again, and the backers sign those of equal work in turn. Its delay of 30 s is gone, and no seed needed it.
