# pruned-gap-hides-far-tokens: While every provider has pruned the missed blocks, the KST total can lack far tokens

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::no_token_total_is_wrong_while_every_provider_has_pruned_the_missed_blocks`
- **Found by:** a model that read the limits of the promises

A wallet misses blocks that every provider then prunes. Payments in them have led over 10,000 keys past the last that it knows, all keys on the way are empty again, and tokens lie beyond. The KST total left those out, and `not_counted` said that it might.

**Cause.** The ledger is asked by key, and only the pruned blocks tell which further keys count.

**Fix.** Missed blocks stay unread until a provider has shown them. The balance is refused meanwhile, and the refusal names the cause and the KST that was found. An earlier release's file with such a gap is treated alike.

**Cost.** Beside a roster with no unpruned provider, which the manual forbids, no wallet with such a gap has a balance. It still lists its outputs and signs.
