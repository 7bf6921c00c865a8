# liar-revives-older-coin: A liar makes a restore count coin that was spent before the genesis

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::monitors_let_liars_hide_no_older_spend_while_the_honest_provider_indexes_those_blocks`, `crates/wallet/tests/trading/figures/older.rs::liars_hide_no_older_spend_while_the_honest_provider_indexes_those_blocks`
- **Found by:** a model that gave a fix a second reading; no release had it

A liar showed a payment from before the genesis and hid its spend, while the honest provider was indexing those blocks. The total was too high.

**Cause.** [That search](../older-coin.md) went on without a provider after 45 s, whatever it had found.

**The first fix.** While such a coin seems unspent, the total waits for every unpruned provider that the node hears. [That wait is the cost](silent-provider-holds-older-coin.md).

**Reopened.** That wait now ends once two monitors report that the honest provider's root lacks those blocks, [as it does for later blocks](rebuilding-provider-lets-liars-hide.md). The total is then too high, though it is called unsure.

**Fix.** That report is gone. The wait ends only once the wallet has searched [a root that two monitors have computed](../monitors-root.md) from those blocks.
