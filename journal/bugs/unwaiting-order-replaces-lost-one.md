# unwaiting-order-replaces-lost-one: an order that does not go by providers' lists can replace another copy's payment

- **State:** no fix possible
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::previews_name_different_coins_and_are_each_carried_out_once`
- **Found by:** a model that fixed [the rest of the bug](unkeyed-payment-replaces-lost-order.md)

Another copy's keyed payment is unmined, and this copy has not been given its key. An order of this copy can take its coin at a higher fee, although other coins are free. Nothing is paid twice.

**Cause.** Only a bare key waits for providers' lists. A restored or copied wallet asks for them once in each run, and a disk image does not ask. A cancellation prefers a final coin even if it is listed.
A maker also picks the outputs for a fill or a stake without regard to the lists, and so does `migrate`.
A model that tested the fixes for keys showed two of these on real nodes: a woken laptop's payment replaced its copy's rent, and takers refused a restored wallet's bid, which did not read as paused.

**What was not tried.** Every order could wait for a [round of the survey](running-copy-repeats-pooled-key.md), as a new key does. That has not been tried. Each would call every provider, and a slow one could delay a cancellation.

**Why it is a limit.** Two signers that can't talk may pick one coin, and providers' lists only narrow the time in which they can. With [keys that the chain enforces](../idempotency-keys.md) nothing is paid twice, and the replaced order's key gets `key_expired` once the loss of its coin is final. So no order waits for lists any more, except one with a bare key.
