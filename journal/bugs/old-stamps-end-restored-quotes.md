# old-stamps-end-restored-quotes: a lying provider can end a restored wallet's quotes with stamps that it has kept

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_restart_pauses_a_quote_until_its_owner_resumes_or_changes_it`
- **Found by:** a model that fixed the market

The fix of [sheets-lose-a-withdrawal](sheets-lose-a-withdrawal.md) caused this. A restored wallet counts its revisions from 0, and honest providers forget a stamp after two days. A liar that had kept the wallet's old stamps could show
one after another, and each would pass for a later copy's.

A wallet now counts on from the clock, in milliseconds, when it is shown a later revision, and when it first posts a quote after a start with none. No old stamp is higher than that.

Revisions and stamps have since been removed. [A restart pauses quotes](../paused-quotes.md), so no folder lists one by itself.
