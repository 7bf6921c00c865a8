# late-old-coin-skips-pruned-provider: A spent coin counts, though an honest provider has the block of its spend

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_pruned_provider_is_asked_for_the_spend_of_an_old_coin_that_is_found_late`
- **Found by:** a model that tested the search on real nodes; 0.5.0 has it too

One provider hid a deposit. An honest one had pruned the deposit's block, and had that of its spend. A third, which was stuck between the two, came up later and showed the deposit. The total was then 500,000 for 0.

**Cause.** The pruned provider had been searched up to the tip before the wallet knew of the coin, and nothing took it back. That is sound only for a provider that had the deposit's block, and so has lied.

**Fix.** A newly found transaction takes back each provider that was moved past blocks, to that transaction or to the provider's first block.

**Cost.** One more lookup with each such provider, for which the total waits.
