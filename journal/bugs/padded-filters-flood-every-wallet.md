# padded-filters-flood-every-wallet: one provider makes every wallet fetch 4 MB for each block, through honest relays

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/oversized.rs::a_provider_that_pads_its_tables_takes_a_bounded_share_of_the_line`
- **Found by:** a model that tested bad peers

A liar signed empty filters that were padded to 4 MiB. Relays passed them on, and a metered node fetched over 20 MB for five small blocks.

**Cause.** Only a filter's hash was checked.

**Fix.** No filter may have over 70,000 bytes, which no block can reach. Relays pass on no larger one. Neither a relay nor a wallet asks its sender again, and no figure waits for a provider that has sent the wallet one.
A relay's cache now evicts the filters of the signer with the most bytes, so large valid ones can't crowd out the honest ones.

**Cost.** A node learns of the lie by receiving it. The calls that are open then still bring their padding, once in a run, which was 25 MB in the case.
