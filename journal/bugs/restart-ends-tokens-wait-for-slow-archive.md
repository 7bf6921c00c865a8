# restart-ends-tokens-wait-for-slow-archive: After a restart, KST no longer waits for the slow provider that has the pruned blocks

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::coin_waits_for_a_slow_provider_whose_blocks_most_others_claim_to_have_pruned`
- **Found by:** a model that tried to break a fix

Two liars claimed to be pruned, and the honest provider refused long lookups. A restore rightly gave no KST. After a restart it gave 0, where the wallet had 777 on far keys.

**Cause.** The wait rested on the note that this provider had been slow, which is not saved.

**Fix.** While a wallet has missed blocks, it waits for any provider that may close its gap.

**Cost.** A liar that claims the pruned blocks can hold such a wallet's balance, though not its signing.
