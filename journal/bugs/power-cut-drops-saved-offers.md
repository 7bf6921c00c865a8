# power-cut-drops-saved-offers: a provider forgets its saved offers if its full node has lost its last blocks

- **State:** fixed
- **Test:** `tests/market/absence.rs::offers_are_still_listed_after_the_full_node_has_lost_their_blocks_for_a_time`, `tests/market/absence.rs::a_running_provider_keeps_its_offers_while_its_full_node_regains_many_blocks`
- **Found by:** a model that tested the operators' tools

A provider and its `litecoind` were killed together. The full node came back at its last flush, and had its blocks again a few seconds later. An absent seller's offer, 8 blocks deep, was then in no book.

**Cause.** The provider was synced at the lower tip, where neither its ledger nor its full node had the offer's output. It took that for the offer's end.

**Fix.** The journal also has the provider's height, and no saved offer is dropped until the chain is that high again. The listing's own end can't stand in for the height, since it is rounded.
An opening that was only in the lost mempool is [another bug](evicted-opening-is-never-listed.md).

A second reader found the same loss in a provider that runs on. Its book kept a dormant listing for 12 blocks above the lower tip. It now counts them from the former height.

**Cost.** One small write for each block. No release has written the earlier form of the records.
