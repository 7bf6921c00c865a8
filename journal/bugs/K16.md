# K16: a payment or a swap that rested only on a removed deposit stayed `pending`, and could not be cancelled

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::confirmed_tokens_come_free_of_a_deposit_whose_parent_has_lost`, `crates/wallet/tests/trading/random_market.rs::every_swap_moves_what_was_agreed_or_nothing`
- **Found by:** a model, in the project's own journal

Its cancellation would have had no input. It now spends the removed deposit, and so is valid exactly when the item is. The item is no longer sent, counts in no balance and holds nothing.

It reads `cancelling`, with the reason, until the deposit returns or one of its inputs is spent. That is the truth as far as the wallet can know: a deposit whose parent was merely
dropped can be mined at any time, and gives the wallet the same blocks and the same refusals as one whose parent has lost.
