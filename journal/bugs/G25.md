# G25: a cancelled limit order shows its ordered amounts as if they had moved

- **State:** fixed
- **Test:** `tests/page/limit-orders.js::shows what has moved in the receipt of a cancellation`
- **Found by:** a model that tested the page

**Cause.** Only the history's columns used the traded amounts, and only once the order was mined. **Fix.** Columns, receipts and details use them for every order that has traded and ended.
