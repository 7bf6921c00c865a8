# cancel-all-misses-offers-of-a-restore: `cancel-all` finds nothing to cancel while a restore has open offers

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/unsynced.rs::a_restore_that_has_yet_to_find_its_offers_is_refused`
- **Found by:** a model that tested orders on the real programs

The provider hung before a restore's search had ended. The balance showed 300 KST as offered, the command said that there was nothing to cancel, and all three offers were bought.

**Cause.** It went by the items that the search had found so far.

**Fix.** It refuses with `rescanning` while an entry on an offer's key has no item, or while it has neither the entries nor every transfer. The list of cancellations has `complete`. Refusing during any search was the other option, and would have refused a laptop that woke into an outage and knows all its offers. Offers in blocks that every provider has pruned are never found, so the command names that and cancels the rest.
