# pruned-gap-hides-far-tokens: While every provider has pruned the missed blocks, the KST total can lack far tokens

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::no_token_total_is_wrong_while_every_provider_has_pruned_the_missed_blocks`
- **Found by:** a model that read the limits of the promises

A wallet misses blocks that every provider then prunes. Payments in them have led over 10,000 keys past the last that it knows, all keys on the way are empty again, and tokens lie beyond. The KST total leaves those out, and `not_counted` says that it may.

**Cause.** The ledger is asked by key, and only the pruned blocks tell which further keys count.

No fix has been built. To give no total would be right, but would take the KST balance from every wallet with such a gap, perhaps for good, to protect one that has had at least 250 payments outside its rings. [Counted keys](../counted-keys.md#what-is-left) has the design.
