# woken-copy-repeats-keyed-purchase: a copy repeats a mined purchase until it has found the coin that paid for it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_before_the_search_has_found_the_coin_that_paid_for_its_purchase`
- **Found by:** a model that tested the fix of [put-back-folder-forgets-a-key](put-back-folder-forgets-a-key.md)

A copy slept while the wallet got a deposit and paid for a keyed purchase with it. When the copy woke, its replay showed the purchase and its tag. But a tag counted only in a transaction that was known to spend
the wallet's coins, and only the search finds a plain deposit. A repeat before that bought again.

A tag now counts in any transaction that the wallet knows. Nobody else can make one, since it has the wallet's salt. A stranger's payment can match by chance, once in 2^30 for each input, and that only refuses one key.
