# replaced-lots-cost-more-than-previewed: cancelling a limit order costs three times its preview's fee if refused lots are mined

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancellations_preview_names_the_fees_for_refused_lots_that_are_mined_after_all`
- **Found by:** a model that checked a load's record against the promises

Liars refused the openings of four lots, and sent them to miners. The order's cancellation replaced the first opening, for the agreed 23,600 base units. The openings won, and cancelling each lot cost 71,200 in all.

**Cause.** The wallet signs those cancellations at once, for just that case, but the preview did not tell of them.

**Fix.** The preview's `fee`, and so `agreed`, is the larger of the two sums.
