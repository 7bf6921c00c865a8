# dropped-provider-counts-as-holder: A dropped provider counts as holding an ending, and the offer sells after its end

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/handover.rs::a_new_roster_gets_the_endings_at_once_and_a_dropped_provider_no_longer_counts`
- **Found by:** a model that tested the operators' tools

The maintainer replaced the only provider that held an offer's ending. The seller's item still read `end_held_by` 1, the seller left, and the offer sold 17 blocks after its end.

**Cause.** The count had every key that had ever accepted the ending, and only a new block began a round of deliveries.

**Fix.** The [handover](../handover.md) keeps one queue for each key of the present roster. A dropped key loses its queue and its count, and a new key gets every deposit at once.
