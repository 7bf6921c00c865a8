# page-trade-replaces-lost-payment: a restored wallet's trade replaced the lost copy's payment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the clients

A payment waited in the mempool, and the wallet was restored. A purchase on the page took the payment's coin at a higher fee, although another coin was free.

**Cause.** Only a payment's funds marked the coins that providers had listed.

**Fix.** They are marked where every order gets its outputs, in `Coins::within`. Market orders and quotes with no key now wait for the lists as payments do; no test shows that part.

An order still takes a listed coin if no other will do, since a liar can list any. [Some orders do not go by the lists](unwaiting-order-replaces-lost-one.md).
