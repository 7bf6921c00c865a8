# equal-payments-both-read-final: two copies' equal payments both read `final`

- **State:** no fix possible
- **Test:** `crates/wallet/tests/trading/versions.rs::an_equal_payment_with_no_tag_is_another_order_unless_it_could_be_a_bump`
- **Found by:** a model that followed up leads

Two copies paid one payee the same amount from one coin, one of them with no key. Both items read `final` for one payment.

**Cause.** An order with no key had no tag, so only its shape was compared.

**Fix.** Every new order has a tag. With no key, it is made from the node's random run and the order's place in it. Where one of the two has no tag, as a payment with no key of 0.5.0 has none, the fees decide too.
By BIP125, every later version of an order pays the first one's fee, and one base unit for each of its own virtual bytes on top. A transaction that pays less is another order.
That covers two copies which both use the providers' estimate, also if it has moved a little. A first fix took one base unit more for a bump.

**Cost.** Providers list more transactions as tagged. Full nodes can be set to take a smaller step. So a transaction with a lock time, which only other software gives a payment, counts as a bump if it pays any more. One with none, and so small a step, is called another order.

**What remains.** One of the two payments has no tag, and the one that is mined pays at least that step more. The copy with the cheaper one still takes it for its own, and nothing can tell it otherwise:

| The cheaper one | The dearer one | What has the same form |
|---|---|---|
| No tag | No tag | A bump with no key, by a copy of 0.5.0 |
| No tag | A tag | A bump with a preview's key, as the commands make it. A tag is a hash, and does not show what its key was for |
| A tag | No tag | A bump by other software that has the wallet's words, and sets its own sequence numbers |

Calling those another order would report a payee as unpaid whom a bump has paid, and the owner would pay twice. The first two rows end once 0.5.0's last payment is settled. The third does not.
`versions.rs::a_dearer_equal_payment_with_no_tag_is_another_order` is its expected failure.

A second reader upheld this for every transaction that a bump could have made byte for byte.

| Option | Verdict |
|---|---|
| A check letter in new tags | It would settle the second row, but a key's tag must stay what 0.5.0 makes it, or copies would miss each other's orders |
| The item says that it was matched by shape | Not built. The item is true as it stands: the payee has this amount from this transaction, and both copies name the same `txid`. A note would not tell the owner whether a second payment is due |
