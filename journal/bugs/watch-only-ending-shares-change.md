# watch-only-ending-shares-change: an offer's opening and ending, or two lots' cancellations, pay the same change keys

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::an_unsigned_opening_its_ending_and_the_next_order_share_no_key` and `crates/wallet/tests/trading/reserves.rs::no_two_lots_cancellations_share_a_key_whether_they_are_sent_or_kept_back`
- **Found by:** a model that checked a record of clients' calls

It linked transactions on the chain, and cost only privacy.

**Cause.** An unsigned ending was drafted before its opening's keys were handed out. A cancellation that was kept back handed out no keys at all, so the next order took the same ones.

**Fix.** [Both now hand their keys out](../key-ring.md#change-keys).
