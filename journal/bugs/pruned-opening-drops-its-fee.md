# pruned-opening-drops-its-fee: a cancelled offer left out its opening's fee, if that lay in pruned blocks

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_cancelled_offer_gives_no_partial_fee_if_its_opening_lies_in_pruned_blocks`
- **Found by:** the audit, as an upgrade from 5b2e521

A backup had an offer whose opening was unmined. It was restored after every provider had pruned the opening's block, and found the offer's cancellation. The item gave a fee of 474, and the truth was 1,038.

**Cause.** An item sums the fees of what is mined or expected. The wallet had not seen the opening mined, and no longer expected it.

**Fix.** The fee is unknown while such an opening may lie in the gap.
