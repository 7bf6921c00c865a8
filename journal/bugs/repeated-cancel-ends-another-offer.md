# repeated-cancel-ends-another-offer: a keyed cancellation that is repeated on an older folder cancels a different item

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_repeated_cancellation_does_not_end_the_offer_that_has_its_id_in_a_copy`, `crates/wallet/tests/trading/repeats.rs::both_keys_hold_when_an_order_with_one_input_is_bumped_or_cancelled`
- **Found by:** a model that checked a record of requests

An offer was cancelled with a key, and an older folder was put back. That gave the offer's id to another offer, which the repeat then cancelled.

**Cause.** A cancellation and a bump had no [tag](put-back-folder-forgets-a-key.md), since each concerns an item that the file has. But a copy numbers the later items anew.

**Fix.** Both now have one, and the repeat gets `key_used_elsewhere`. If every input has an earlier tag, the new one goes into the lock time, as a time before 2022.

**The cost.** In a wallet that knows itself to be a copy, the first new key waits for providers' mempools also if it is a cancellation's. No other wallet's does.

**What is left.** Only a transaction that is mined or in a mempool [can show a key](unshown-order-is-repeated.md). So a copy does not know that of a withdrawn quote, of a bump or cancellation that a later version has replaced, or of a bump of a purchase whose own inputs all have tags.
The manual says to read ids anew after a restore.
