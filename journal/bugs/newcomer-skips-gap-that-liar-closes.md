# newcomer-skips-gap-that-liar-closes: a liar that closes a gap hides coin from a sure total

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/lost_blocks.rs::a_provider_that_joins_during_a_gap_is_searched_in_it_though_a_liar_has_closed_it`, `a_provider_is_asked_again_about_a_gap_once_older_coin_has_turned_up` and `and_once_deposit_addresses_have_been_opened`
- **Found by:** a model that tested the core with lying providers. The fix's author found the other two ways

Words were restored while the only provider was pruned, and an honest provider with every block joined the roster. The first then claimed to have the blocks again, and hid a deposit of 5 coin. The wallet gave a total of 0 at the tip for good, and exported its history.

**Cause.** A restore's gap raises the wallet's first block to the gap's end. Three decisions sent a provider back only that far, so its cursor vouched for blocks in the gap once another had closed it:

| Decision | What was hidden |
|---|---|
| A provider joins, or a pin stops standing in for it | Anything in the gap |
| Coin from before the genesis turns up after a provider has searched part of the gap | That coin's spend |
| Deposit addresses are opened after that | A deposit to one of them |

**Fix.** A newcomer starts below the gap. When the wallet watches more, each provider that has searched part of the gap goes back (`Search::repeat_lost_from`). One that lacks the whole gap stays where it is, so nothing is searched again beside providers that are all pruned.

Without the fix, the second test gives a wrong total and the third lacks the deposit. In the first the ledger shows that something is missing, so the total never comes.

**What it does not mend.** A wallet that an unreleased build has deceived keeps its figure until `wallet rescan`. No release saved a sure block.
