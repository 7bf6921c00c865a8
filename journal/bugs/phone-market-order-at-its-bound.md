# phone-market-order-at-its-bound: a phone could not trade at a price that its token allows

- **State:** fixed
- **Test:** `tests/page/phone.js`, "pairs a phone, which is offered only what its token can do"
- **Found by:** a model that tried the phone's guide

A preview allows 0.5% for prices that move, and the node weighs the order's limit against the token's price. So a row within 0.5% of that price was previewed and then refused.
The page now previews such an order again, with the token's price as its limit. No release had it.

The same trial found two wrong texts. A phone that was revoked during an order said that the node had restarted. One on a watch-only wallet showed a form for signatures, which its token may not hand in.
