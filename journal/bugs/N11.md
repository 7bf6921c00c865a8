# N11: a stranger's payment to an offer's key was listed as an open offer for as long as one provider was dead

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_strangers_payment_to_an_offers_key_is_never_listed_as_an_offer_though_a_provider_is_dead`
- **Found by:** a model that read the project's journal and docs

Only its inputs show who made a transaction that looks like an opening. A restored wallet listed an offer first, and took it back once every provider
of the roster had been searched.

It now makes no item until the inputs are found, or the block is whole and most providers have been searched. The tokens count as `offered` meanwhile,
so that none is spent. If a provider that was away shows the inputs after all, the item becomes the offer's.

A wallet with a gap still lists such an offer. It gets the same bytes whether the inputs lie in the pruned blocks or are a stranger's, and a real
offer that is not listed could not be cancelled.
