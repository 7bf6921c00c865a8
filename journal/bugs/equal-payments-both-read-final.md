# equal-payments-both-read-final: two copies' equal payments both read `final`

- **State:** open
- **Test:** `crates/wallet/tests/trading/versions.rs::an_equal_payment_with_no_tag_is_another_order_unless_it_could_be_a_bump`
- **Found by:** a model that followed up leads

Two copies paid one payee the same amount from one coin, one of them with no key. Both items read `final` for one payment.

**Cause.** An order with no key had no tag, so only its shape was compared.

**Fix.** Every new order has a tag. With no key, it is made from the node's random run and the order's place in it. Where one of the two has no tag, as a payment with no key of 0.5.0 has none, the fees decide too.
Every version of an order outbids the first, so a transaction that pays no more is another order. That covers two copies which both use the providers' estimate.

**Cost.** Providers list more transactions as tagged.

**What remains.** One of the two payments has no tag, and the one that is mined pays the higher fee. The copy with the cheaper one still takes it for its own, and nothing can tell it otherwise:

| The cheaper one | The dearer one | What has the same form |
|---|---|---|
| No tag | No tag | A bump with no key, by a copy of 0.5.0 |
| No tag | A tag | A bump with a preview's key, as the commands make it. A tag is a hash, and does not show what its key was for |
| A tag | No tag | A bump by other software that has the wallet's words, and sets its own sequence numbers |

Calling those another order would report a payee as unpaid whom a bump has paid, and the owner would pay twice. The case ends once no copy runs 0.5.0.
`versions.rs::a_dearer_equal_payment_with_no_tag_is_another_order` is its expected failure.

## Second reading

The argument holds for a transaction that a bump could have made byte for byte. It is refuted in three ways:

- Not every dearer payment can be a bump. Release 0.5.0 adds at least the least fee rate for the whole size, as BIP125 asks, but `could_be_bump` accepts one unit more. Payments at nearly equal estimates can still be told apart.
- `final` and `conflicted` are not the only answers. The wallet knows when it has matched by shape alone, and the item could say that the payee has one payment which may be another order's.
- The case does not end with 0.5.0. Other software with the words can sign the third row's equal payment at any time.

A check letter in new tags would also settle the second row where today's release signed the dearer one. None of these has been tried.
