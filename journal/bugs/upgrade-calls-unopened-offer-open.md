# upgrade-calls-unopened-offer-open: just after an upgrade, an offer that a fork has removed reads open

- **State:** fixed
- **Test:** `crates/wallet/src/intents/activity.rs::an_offer_that_was_sold_is_not_live_until_the_ledger_says_so_again`
- **Found by:** a model that checked the record of a load

Under 7457b59 an offer was sold, and a fork removed its opening and its sale. After the upgrade it read open until the node had synced.

That release left an offer's saved flag true at its sale, and [the fix that clears it](history-at-a-fork-calls-gone-offer-open.md) wrote a record which old files lack. The sale's own record now clears the flag, so it holds for old files too.
