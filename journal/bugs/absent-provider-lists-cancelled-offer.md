# absent-provider-lists-cancelled-offer: a provider that missed a refused cancellation lists the offer

- **State:** fixed
- **Test:** `tests/market/providers.rs::a_provider_forgets_a_dropped_opening_since_it_may_have_missed_the_cancellation`
- **Found by:** a model that tried to break a fix

A fee spike dropped an opening and refused its cancellation, while one provider of three was out of the seller's reach. A miner then took the opening. That provider listed the offer, and a stranger bought it.

**Cause.** An attempt at [evicted-opening-is-never-listed](evicted-opening-is-never-listed.md) kept such an offer unless the provider was sent a cancellation. Full nodes do not pass on what they refuse. No release has this.

**Fix.** The attempt was undone.
