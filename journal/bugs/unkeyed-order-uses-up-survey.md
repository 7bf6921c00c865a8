# unkeyed-order-uses-up-survey: a restored wallet's first key went by the lists that an earlier order had got

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone`
- **Found by:** a model that tested the clients

A keyed rent left the mempools, and the wallet was restored and made a payment with no key. The rent was then sent again. The wallet accepted its key, and both were mined.

**Cause.** [An order with no key](unkeyed-payment-replaces-lost-order.md) had used the run's only survey.

**Fix.** [A new key begins another](running-copy-repeats-pooled-key.md).

**Since then.** A known copy [refuses new bare keys](../idempotency-keys.md), and so has no survey of its own.
