# equal-payments-both-read-final: two copies' equal payments both read `final`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::an_equal_payment_with_no_tag_is_another_item_that_has_paid_the_payee_whatever_its_fee`, `crates/wallet/tests/trading/versions.rs::a_bump_by_other_software_has_paid_the_payee_however_it_orders_its_outputs`
- **Found by:** a model that followed up leads

Two copies paid one payee the same amount from one coin, one of them with no key. Both items read `final` for one payment.

**Cause.** An order with no key had no tag, so only its shape was compared.

**Fix.** Every new order has a tag, and only a tag joins a payment to an order. An untagged rival is an item of its own, so one payment reads `final` once.
It may be a bump by other software, and calling its payee unpaid would have the owner pay twice. So the replaced item names it in `payee_paid_by`, and reads "replaced, payee paid".

**What failed.** Release 0.6.0 compared fees: a rival that paid BIP125's step more was taken for a bump. A dearer equal order has just that form, byte for byte, so no rule of this kind can be right.
