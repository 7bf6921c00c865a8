# old-quote-refuses-a-second-withdrawal: after an upgrade from 5b2e521, a repeated withdrawal is refused

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/upgrading.rs::an_old_quote_can_be_withdrawn_whether_or_not_it_had_ended`
- **Found by:** the audit, as an upgrade from 5b2e521 with seed 2802

A quote was withdrawn under 5b2e521. After the upgrade the same call got `wrong_state`, "item 16 is no live quote", where both releases gave the item. That broke `keys_give_the_same_items` 17 times. No quote came back.

**Cause.** The upgrade takes over only the quotes that are open. A fix since 7457b59 refused to withdraw any item that stands for no quote, so that a fill or a taker's swap would not get 200, and that caught the old quotes too.

**Fix.** An item that was itself quoted can always be withdrawn. The test's wallet was written by that release.
