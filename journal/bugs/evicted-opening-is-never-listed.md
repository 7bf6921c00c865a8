# evicted-opening-is-never-listed: an absent seller's offer is in no book if its opening left the mempools for a block

- **State:** open
- **Test:** `tests/market/providers.rs::a_provider_that_restarts_while_openings_are_out_of_its_mempool_lists_their_offers`
- **Found by:** a model that checked a record of clients' calls

A seller makes an offer and stops. A fee spike drops the opening, and a miner who kept it mines it a block later. The offer's text can be taken, but no book has it until the seller returns. 0.5.0 does the same.

**Cause.** A provider forgot an expected offer at the first block at which its full node lacked the output. That kept it from [listing an offer whose parent was cancelled](provider-lists-cancelled-offer.md).

**What is fixed.** A provider remembers the inputs of the opening and of its unmined ancestors, and keeps the offer while nothing else has spent them (`an_absent_sellers_offers_are_listed_though_their_openings_had_left_the_mempool`).
It forgets the offer as before if it was sent a cancellation, even one that the same spike refused (`providers_wait_for_a_dropped_opening_unless_it_is_replaced_or_they_have_refused_its_cancellation`).

**What remains.** Those inputs are not saved, so the offer is lost if every provider also restarts. Saving them was not tried: a provider that was down may have missed a refused cancellation.
It is also lost if there are over 64 inputs, or if someone forges a cancellation, since a full node checks the fee before the signatures.

**Cost.** At each block, a provider asks its full node about those inputs for each dropped opening.
