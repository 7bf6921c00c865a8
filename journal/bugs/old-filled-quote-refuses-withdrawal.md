# old-filled-quote-refuses-withdrawal: a quote that was filled under 5b2e521 can't be withdrawn after the upgrade

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/upgrading.rs::withdrawing_an_old_quote_that_was_filled_leaves_its_swap_alone`
- **Found by:** a model that tested the clients

A quote was filled whole under 5b2e521, where withdrawing it gave the swap. After the upgrade the same call got `wrong_state`. No money moved.

**Cause.** [The fix for ended quotes](old-quote-refuses-a-second-withdrawal.md) knew an old quote by its item's latest terms, and the last fill replaces those with its own.

**Fix.** The wallet notes, as it reads its journal, whether an item has ever been quoted. No format has changed. The test's wallet was written by that release.
