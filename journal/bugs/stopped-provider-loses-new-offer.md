# stopped-provider-loses-new-offer: a provider that stopped just after a listing had lost the offer

- **State:** fixed
- **Test:** `tests/market/absence.rs::offers_are_still_listed_after_all_who_carry_the_book_have_restarted` and `tests/market/absence.rs::a_provider_that_stops_saves_the_offers_that_only_peers_have_told_it_of`
- **Found by:** a model that restarted providers

**Cause.** A provider told the seller that it held the offer, and saved its offers once a second, and only while synced. The test waited for that save before it stopped the provider.

**Fix.** The provider answers only once the offer is on disk, and saves once more when it stops. Callers that come together share one write. While it is not synced it adds offers and drops none.
