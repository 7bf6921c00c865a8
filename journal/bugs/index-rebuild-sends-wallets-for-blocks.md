# index-rebuild-sends-wallets-for-blocks: An honest provider's index rebuild sends idle wallets for whole blocks

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_provider_that_joins_or_returns_has_no_long_past_read_whole`, `crates/wallet/tests/trading/figures/hearings.rs::a_provider_that_was_excused_still_shows_what_liars_hide_in_new_blocks_and_later_in_old_ones`
- **Found by:** a model that followed up leads

A provider returned after 500 blocks and rebuilt its index. Idle wallets each downloaded 13 to 18 MB of blocks that they had already searched.

**Cause.** Whole blocks stood in for up to 1,024 blocks of any provider without a commitment.

**Fix.** Whole blocks stand in only for the newest 16. [Hearings](../hearings.md) has the rule and its cost.
