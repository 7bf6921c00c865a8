# usual-cancellation-leaves-no-spare: a cancelled offer is sold after a fork while its seller is away

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/handover.rs::each_cancellation_leaves_a_spare_that_costs_no_more`
- **Found by:** a model that checked its record of clients' requests

A seller cancelled at the usual rate, saw `cancelled` and stopped its node. A fork of one block in a fee spike dropped the cancellation, and a buyer took the offer from the book.

**Cause.** A spare always paid the whole reserve. It would have outbid any cheaper cancellation, so the wallet gave providers none for those.

**Fix.** Every cancellation has a spare, which pays that one's fee or the whole reserve, whichever is less. A raised fee brings a dearer spare. A provider takes that in place of the first if it is [dearer by enough](raised-cancellation-keeps-cheap-spare.md).

Providers could instead have held a dear spare back while their mempools had the cancellation. Any lying provider could then have raised the agreed fee.

**Cost.** One more signature and one call to each provider for each cancellation. If a spare is mined, a payment from the lost cancellation's change becomes `conflicted`.
