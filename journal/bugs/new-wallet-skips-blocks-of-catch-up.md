# new-wallet-skips-blocks-of-catch-up: a wallet made before its first sync confirmed 0 coin for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_wallet_that_is_made_before_its_first_sync_finds_what_its_words_were_paid_meanwhile`, `crates/wallet/tests/trading/figures/totals.rs::a_wallet_whose_first_blocks_the_last_release_skipped_mends_itself_once`
- **Found by:** models that tested the operator's tools and the record of requests

The words were restored on a second node and paid there, before the first node had ever synced. The first node then gave 0 coin at the tip, with no
gap.

At its first sync a wallet that had handed out no address counted every block so far as searched. But it had handed out its words. The shortcut is
gone, with the flag that told a new wallet from an opened one.

A file of 7457b59 or 5b2e521 shows the skip by itself: its first position has no block, and the next is further on. Such a file is searched again from
its birth, once. The fixture was written by 7457b59's code. Searching every old wallet from the genesis was the other option, but would leave a gap in
sound wallets whose providers are pruned.

A new wallet now waits for one round of lookups before it signs. If every provider has pruned the blocks since its node's release, it has a gap. The
case passes, with and without its trigger.
