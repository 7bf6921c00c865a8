# refused-child-stays-pending: a refused child reads `pending` for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/list_fees.rs::a_child_that_providers_refuse_costs_nothing_and_the_next_bump_signs_the_list_anew`
- **Found by:** a model that tested 0.6.0

A bump added a child, and full nodes refused it. With its parent 209 blocks deep it still read `pending`, and cancelling it cost a fee.

**Cause.** The wallet stopped sending the child, but an item ended only by a mined transaction.

**Fix.** It reads `signed`, its cancellation is refused as needless, and the next payment ends it. A first fix ended it once its parents were mined, which [was too early](ended-child-is-mined.md).
