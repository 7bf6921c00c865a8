# failed-orders-coin-spoils-a-split: a split after a failed order had unequal parts

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_split_leaves_the_coin_of_a_failed_order_alone`
- **Found by:** a model that tested restored and copied wallets

After a purchase had lost its offer, a split of one coin into four also spent that purchase's coin.

**Cause.** Every new preview took in [the coin of a failed order](conflicted-key-is-still-mined.md).

**Fix.** Only payments, offers and swaps do so.
