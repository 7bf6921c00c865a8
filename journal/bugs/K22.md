# K22: the wallet's random market test failed 4 of 151 runs

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_market.rs::a_swap_on_a_parent_that_its_seller_has_spent_again_ends`, `crates/wallet/tests/trading/random_market.rs::a_swap_on_a_withheld_parent_that_a_fork_has_removed_ends`, `crates/wallet/tests/trading/random_market.rs::a_restart_changes_no_item_that_rests_on_what_forks_have_removed`, `crates/wallet/tests/trading/random_market.rs::a_swap_on_a_revived_swap_is_not_called_unsafe`
- **Found by:** a model that ran the tests repeatedly

| Failure | Cause | Now |
|---|---|---|
| No coin for a cancellation, twice | An unsigned swap held the only coin. It counted as shut out by a later swap that shared the other side's input, although providers refused that one | Only a rival that is likely to be mined shuts a swap out |
| A restart changed an item | Verdicts were not saved, and a withdrawn transaction is never sent again, so its verdict was lost | Those verdicts are saved |
| Honest wallets called a swap unsafe | The test's driver stopped sending at the first verdict that changed an item, because it did not save as a node does. A wallet then traded on a swap whose refusal it had not heard | The driver saves |

With the driver mended, the last two lists of moves pass on the old wallet as well. The third failed again for the lost verdict while the rules were being rewritten.

`random_payments.rs` adds fee floors, `maxfeerate`, forgetful mempools, miners that take any version, replaced grandparents and a locked wallet. `Trader::audit` now checks `pending`
against the items whenever it runs. It used to do so only when nothing was pending, and with four allowances. Fresh seeds found several more faults in the new rules, and each is fixed.

The random tests draw fresh cases on every run. To draw many:

    PROPTEST_RNG_SEED=$RANDOM PROPTEST_CASES=8000 cargo test -p kestrel-wallet --test trading random

The seed was fixed for a time, before 600 fresh runs had passed, and is free again. Fresh seeds may still find faults. A run has 64 cases. The last fresh 3,000 of `random_payments`
passed, and so did 1,000 of the copy's test. The market's test failed about once in 2,000 cases, on a swap whose unsigned version a fork had removed. That is fixed. Of 30 fresh runs of all the tests since, three failed, on [one fault](held-history-lowers-state-with-no-event.md) and [another](locked-wallet-loses-cancellation.md).
Both are fixed, and no random case ends early.

About 1,250 further fresh runs, on builds that changed as faults were fixed, had 15 failures, and each is fixed. The last build but one failed 1 of about 280. No build has yet passed 600, so the seed stays free.

About 1,900 more fresh runs, on seven builds, had 20 failures. Most came from one new fix, which is mended. The last build failed 3 of 255, on [one](late-restore-gives-a-sale-no-tokens.md) and [another](refused-cancellation-unbalances-pending.md) open bug.

Three later builds failed [1 of 336](stale-refusal-hides-bumped-payment.md), [1 of 648](outrun-cancellation-leaves-no-fallback.md) and none of 272. Both faults are fixed. One earlier failure, in 79 runs, lost its seed before anyone had read it.
