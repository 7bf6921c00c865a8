# phone-never-hears-of-undone-deposit: a reader who does not mark the news as seen never hears that it no longer holds

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::a_reader_who_marks_nothing_hears_that_a_deposit_is_undone_and_is_back`
- **Found by:** a model that tested the clients

A paired phone showed "Received 500 KST", and nothing when a fork undid that. The same held for a notification and for `news --keep`, and for a failed payment that a fork then mined.

**Cause.** A notice was the difference from an item's phase at the owner's mark, which those readers don't move. A phone also hid a notice for good once it had dismissed one of that kind for that item.

**Fix.** The unseen news tells of the last change of each item since the mark. A phone forgets that it has dismissed a notice once that has left the news. A cursor for each reader would not have helped `news --keep`, or a banner that was read and not dismissed.

**Cost.** An owner who was away also hears of setbacks that have passed, such as "The payment is mined after all". `on_event` is as it was.

At first the last change always won. A tester showed that a seller who had seen a sale then heard only that its offer had run out, and not that a fork had undone the sale. An undoing since the owner's mark now comes first, which `an_owner_who_has_seen_a_sale_hears_that_it_is_undone_though_the_offer_has_ended_since` tests.
