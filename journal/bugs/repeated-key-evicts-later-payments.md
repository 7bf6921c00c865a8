# repeated-key-evicts-later-payments: a key that the words repeat at a higher fee evicts the lost copy's later payments

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/copies.rs::a_key_that_the_words_repeat_at_a_higher_fee_evicts_no_later_payment_of_the_lost_copy`. `crates/messages/src/submission.rs::a_payment_on_another_output_of_a_lists_part_is_no_part_of_that_list` is expected to fail
- **Found by:** a model that read the code

A lost copy had paid its rent from the change of an unmined payment. The restored words repeated that payment's key at a higher rate, and the rent left the mempools.

**Cause.** A provider did not look at what rests on a version that it knows only by its tag. [An earlier attempt](bump-evicts-other-copys-payment.md) to do so kept a copy from speeding up a list, whose later parts it can't name.

**Fix.** Such versions are guarded like named ones. A submission says which of its transactions begins a list, and how many parts follow. The provider follows the tags that it has relayed for just that many steps, so the old parts go and whatever rests on the last one is guarded.

**Cost.** A submission has one more field. A copy that never saw an order can't speed it up once its payee has spent it. The order then stays as it is.

**What remains.** The provider takes every tagged child of a part for the next part. A tester paid a list whose first part had KST and whose second had only base coin, and then paid 7 KST from the first part's change. The repeat of the list's key evicted that payment, which read `conflicted`. Nothing was paid twice.
A fix to try is to follow only the child that spends a part's change of base coin.
