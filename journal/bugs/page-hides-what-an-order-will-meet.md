# page-hides-what-an-order-will-meet: an unsigned list showed no payees, and a phone previewed orders that it could not place

- **State:** fixed
- **Test:** `tests/page/watching.js`, and `tests/page/phone.js`, "pairs a phone, which is offered only what its token can do"
- **Found by:** a model that tested the page

The owner of a watch-only wallet had nothing to compare with the signer's list. A trading phone learnt of its token's price only after it had confirmed, and a revoked one's dialog blamed the node's state.

**Fix.** An unsigned order has its `payees`, which the page and `kestrel psbt` show. The page checks a phone's side and price before the preview, and says when the phone must be paired again. The node alone still checks the day's fees.
