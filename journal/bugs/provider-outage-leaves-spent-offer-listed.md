# provider-outage-leaves-spent-offer-listed: an offer that is spent early in a provider's long absence stays in the book

- **State:** fixed
- **Test:** `crates/provider/tests/together/offers.rs::an_offer_whose_output_was_spent_early_in_a_long_run_of_new_blocks_is_not_shown`
- **Found by:** a model that tested the market

This is a rest of [N12](N12.md). The only provider was paused, an offer's output was spent as plain coin, and 40 blocks followed. The provider read only the newest 32 blocks,
and did not ask its full node about the offer, since it had checked that before.

A provider that leaves a new block unread now checks every offer again. That costs one `gettxout` for each.
