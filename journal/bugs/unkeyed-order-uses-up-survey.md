# unkeyed-order-uses-up-survey: a restored wallet's first key went by the lists that an earlier order had got

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/standby.rs::a_first_key_does_not_go_by_the_lists_that_an_order_with_no_key_got`
- **Found by:** a model that tested the clients

A keyed rent left the mempools, and the wallet was restored and made a payment with no key. The rent was then sent again. The wallet accepted its key, and both were mined.

**Cause.** [An order with no key](unkeyed-payment-replaces-lost-order.md) had used the run's only survey.

**Fix.** [A new key begins another](running-copy-repeats-pooled-key.md).
