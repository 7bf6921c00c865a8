# repeated-cancel-ends-another-offer: a keyed cancellation that is repeated on an older folder cancels a different item

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_repeated_cancellation_does_not_end_the_offer_that_has_its_id_in_a_copy`
- **Found by:** a model that checked a record of requests

An offer was cancelled with a key, and an older folder was put back. That gave the offer's id to another offer, which the repeat then cancelled.

**Cause.** A cancellation and a bump had no [tag](put-back-folder-forgets-a-key.md), since each concerns an item that the file has. But a copy numbers the later items anew.

**Fix.** Both now have one, and the repeat gets `key_used_elsewhere`. Only a wallet that knows itself to be a copy waits for providers' mempools first, so no other cancellation is slower.

**What is left.** A tag needs an input that has none. A bump of a keyed payment with one input therefore has no tag of its own, and neither has the withdrawal of a quote, which has no transaction.
Such a repeat can reach only a payment or a quote that the copy has itself made under the same id. A cancellation that the wallet signs again by itself after a reorganisation has no tag either. The manual says to read ids anew after a restore.
