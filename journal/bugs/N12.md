# N12: an offer whose output was spent as plain coin can stay in the book

- **State:** fixed
- **Test:** `crates/provider/tests/together/offers.rs::an_offer_whose_output_was_spent_before_it_was_listed_is_not_shown`
- **Found by:** a model that read the project's journal and docs

The ledger does not show a plain spend. Providers spread a proof only if they saw the spend in a new block while the offer was listed.

After each block a provider now asks its full node about the offers that are new to it. For one that is spent, it finds the block in the index that wallets
search, and spreads the proof. That costs one `gettxout` for each offer, and one block's reading for each spent one.

What is left is [large-spend-leaves-offer-listed](large-spend-leaves-offer-listed.md).
