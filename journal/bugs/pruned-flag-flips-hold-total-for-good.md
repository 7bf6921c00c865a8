# pruned-flag-flips-hold-total-for-good: a provider that was pruned every other moment held the total for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::a_provider_that_has_the_older_blocks_every_other_moment_holds_a_total_only_once`
- **Found by:** a model that tested the release, with a lying provider of its own

Each claim to be pruned skipped the provider's gap, and each return took the total back and began every wait anew. A root whose first block went up and down did the same without the flag.
Now a provider that says it has older blocks again counts as having them for 8 s, and twice as long each further time. That only ever makes the wallet wait for more. In the case no late total is for an old block.
