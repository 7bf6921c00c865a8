# limit-preview-misses-crossing: a limit order's preview shows a rest that the order refuses

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/checks.rs::a_preview_refuses_a_rest_that_crosses_or_warns_of_it_if_that_is_allowed`
- **Found by:** a model that tested the market

The preview had 200 KST resting, and the order got `crossed`.

**Cause.** Only the order compared its rest with the book.

**Fix.** The preview makes the same check. It refuses if the order would, says so if the rest would wait, and warns of any other crossing.
