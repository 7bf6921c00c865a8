# equal-payments-both-read-final: two copies' equal payments both read `final`

- **State:** open
- **Test:** `crates/wallet/tests/trading/versions.rs::equal_payments_of_two_copies_are_two_orders_whichever_has_a_key`
- **Found by:** a model that followed up leads

Two copies paid one payee the same amount from one coin, one of them with no key. Both items read `final` for one payment.

**Cause.** An order with no key had no tag, so only its shape was compared.

**Fix.** Every new order has a tag. With no key, it is made from the node's random run and the order's place in it.

**Cost.** Providers list more transactions as tagged.

**What remains.** A payment with no key that 0.5.0 signed has no tag, and is still matched by its shape. No expected failure shows that yet.
