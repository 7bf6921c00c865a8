# outbid-purchase-reads-pending: a purchase that a rival has outbid reads `pending` until the next block

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/losers.rs::a_purchase_that_is_outbid_between_blocks_reads_as_refused_within_a_minute`
- **Found by:** a model that tested 0.6.0

Providers accepted a purchase, and a rival then replaced it in their mempools. The item showed no refusal, and the balance counted its tokens as pending.

**Cause.** A verdict comes only with a submission, and the wallet submitted again only after a block.

**Fix.** `Trading` submits accepted swaps again every 30 s. The item then has its refusal and counts in no balance. Its state stays `pending`, since it can still be mined.
The providers' list of taken offers could not serve, because it does not say who took one. The cost is about four more submissions for each side of a swap, and was not measured in a fleet.
