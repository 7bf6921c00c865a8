# fork-relists-stopped-makers-quote: a fork can list a withdrawn quote again if its maker has stopped

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_withdrawn_quote_does_not_return_with_its_stake_after_its_maker_has_restarted`
- **Found by:** the model that fixed [fork-relists-withdrawn-quote](fork-relists-withdrawn-quote.md), of which this is the rest

A sheet's stake leaves the ledger, the maker withdraws or changes its quote, and its node stops or restarts. If a fork brings the stake back, books list the old sheet until it expires, 12 blocks after it was signed.
Nobody can trade with it, and orders pass it over as they do any silent maker's, but books and previews show its price.

**Cause.** A book takes a withdrawal only while the stake is in its ledger. So the maker must publish it when the stake returns, and it keeps it only in memory.

**Fix.** Books take and pass on the withdrawal of a dormant sheet, whose signer they still know, and a maker publishes it as soon as it has listed on another stake. That costs one empty sheet for each move.
Saving the withdrawals in the wallet's journal would have covered only a restart. A maker that crashes before it sees the block still leaves its sheet, as any crashed maker does.
Never listing a dormant sheet again is not enough, since a node that missed the fork would spread it anew.
