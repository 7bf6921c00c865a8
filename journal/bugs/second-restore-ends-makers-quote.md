# second-restore-ends-makers-quote: a backup that is restored over an empty wallet ends the running maker's quote

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_second_restore_in_one_run_leaves_the_makers_quote_alone`
- **Found by:** a model that tested the market

This is the rest of [follower-ends-the-makers-quote](follower-ends-the-makers-quote.md). The market kept the revision of the wallet that was replaced, took the new one's for a change, and published an empty sheet.

A change of the revision no longer causes a sheet, and a restored wallet counts its revisions from 0, so it tells the providers nothing until its owner quotes.
