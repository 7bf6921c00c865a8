# false-unpruning-stops-all-signing: Beside pruned providers, one liar stops a wallet from signing

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_false_claim_to_have_pruned_blocks_again_stops_no_signing`, `crates/wallet/tests/trading/figures/pruned.rs::a_liar_that_alone_claims_the_older_blocks_holds_no_restore`, `crates/wallet/tests/trading/figures/oversized.rs::a_provider_that_pads_its_tables_takes_a_bounded_share_of_the_line`
- **Found by:** a model that played bad peers

A wallet had a gap of pruned blocks. One provider claimed to have them, and then gave 12 blocks and 1.5 million strangers' hits. Every payment got `rescanning`.

**Cause.** The claim alone began a rescan, in which the liar was the only provider that could move.

**Fix.** The claim takes only that provider back, and nothing waits for it. The gap closes, and the others are searched again, once it has been searched up to the present. In a restore, a sole provider of the older blocks gets four minutes, and the wallet then goes on with a gap.
