# put-back-folder-forgets-a-later-fill: an older data folder repeats a market order whose first swap was lost

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::an_older_folder_does_not_repeat_an_order_of_which_only_the_second_swap_went_through`
- **Found by:** a model that fixed the wallet

Each swap of a market order has the [tag](put-back-folder-forgets-a-key.md) of a key of its own. A repeat looked for the second only if it had found the first.
If a rival had won the first swap, an older copy of the wallet saw no tag, and bought the whole amount again.

A repeat now looks for all eight.
