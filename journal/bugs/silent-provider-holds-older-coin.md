# silent-provider-holds-older-coin: One provider holds the total of a wallet with coin from before the genesis

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/older.rs::a_silent_provider_holds_no_total_with_older_coin`
- **Found by:** a model, as the cost of [a fix](liar-revives-older-coin.md)

Such a wallet has no base-coin total while a provider that it hears does not answer for those blocks. Release 0.5.0 gave it a total that was too low. It signs, and moving that coin ends the wait.

**Cause.** Providers sign no commitment to those blocks, so no other can answer for one. Such a commitment has not been built, and a liar would sign none.
