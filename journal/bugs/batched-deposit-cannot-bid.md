# batched-deposit-cannot-bid: coin from a large batch of payments could not bid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/changes.rs::coin_from_a_batch_that_is_too_large_to_prove_can_bid_after_one_payment`
- **Found by:** a model that tested the wallet

A bid by a wallet with no tokens is listed against the proof of a deposit, and a batch's proof is too large for a listing. The advice to rescan could
not help.

A higher limit would only move the bug, since a batch may have 100 KB. The node now makes a small payment to itself out of the quote's fee budget, and
lists the quote against that. With no budget the quote is refused, and the message names the command that makes such a payment.

The cost: one fee and one block, which the preview says. The case passes, with its trigger and without.
