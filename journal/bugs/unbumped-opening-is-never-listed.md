# unbumped-opening-is-never-listed: an offer is never listed if its first opening is mined after a bump

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::providers_list_whichever_opening_is_mined_unless_the_offer_was_cancelled`
- **Found by:** a model that checked its record of clients' requests

The offer was mined, but no book had it until its seller returned.

**Cause.** A provider took every replacement of an opening for a withdrawal.

**Fix.** It keeps the replaced version, and lists it if the seller has handed over the same offer on the replacement. A cancellation comes with no offer, and so still ends every version.
