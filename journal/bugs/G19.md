# G19: the receipt of a long list shows only its first transaction

- **State:** fixed
- **Test:** `tests/page/shops.js::gives a receipt for all of a long list, and empties the form`
- **Found by:** a model that tested the page

**Cause.** The node replies with the first item. **Fix.** Every receipt follows all the items of an order, and gives their sum.
