# large-list-cannot-be-cancelled: A list of 1,000 payees at rate 40 can't be cancelled

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/list_fees.rs::the_largest_list_can_be_cancelled_at_any_rate_and_every_copy_knows_the_cancellation`
- **Found by:** a model that followed up leads

Every cancellation of such a list was refused, at any rate, and all were paid. A child could not pay a high rate for a large list either.

**Cause.** The cancellation must outbid 1.24 million units with about 111 virtual bytes, and full nodes take at most 10,000 units for each.

**Fix.** A cancellation or a child that is too small for its fee is padded with dust outputs. They pay the key of its change, so that every copy can still tell a cancellation from a split, and from the order whose tag it has.

**Cost.** The wallet gains one dust output for each 430,000 units of fee past the first 1.1 million.
