# provider-restart-forgets-first-opening: a provider's restart forgets a bumped offer's first opening

- **State:** fixed
- **Test:** `crates/provider/src/saved_offers.rs::a_replaced_version_is_kept_for_as_long_as_another_stands`
- **Found by:** a model that checked its record of clients' requests

A seller bumped an offer and left, and the providers restarted. A miner then took the first opening, and no book listed the offer.

**Cause.** After a start, a provider dropped each saved version whose output its full node lacked.

**Fix.** It drops an offer only once it lacks every version, as it does while it runs. Versions have the same key, tokens and price.
