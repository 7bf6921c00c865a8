# K4: an offer can be taken while the wallet is locked, if its cancellation has lost the coin for its fee

- **State:** open
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_locked_wallet_ends_an_offer_though_a_fork_has_taken_all_the_coin_that_it_had`, `crates/wallet/tests/trading/cancelling.rs::a_locked_wallet_ends_an_offer_whose_cancellation_was_paid_from_a_purchase_that_loses`
- **Found by:** a model, in the project's own journal

A new cancellation needed a signature. The wallet now pays the fee from a final coin if it has one. Otherwise it signs ahead one cancellation for each coin that it would have if
that one were lost, keeps them to itself, and sends one when it is needed. That fixes the race and the fork, and costs about half a kilobyte of the wallet's file for each.

What is left is a wallet none of whose coins survive, such as one whose only coin was a deposit that a fork kills. Coin that comes later can't be signed for while it is locked.
The first test shows that, and is expected to fail. The same holds for a cancellation that release 7457b59 made, until the upgraded wallet signs its next order.

Such a wallet needs a cancellation that takes no coin. The first of these ways was built and undone, and the others were only worked through:

| Way | Why not |
|---|---|
| Spend the offer's output as plain coin, all of it for the fee | The offer ended, but its tokens were detached. That freezes them for 200 blocks, where unlocking would have ended the offer at once. The random test of payments failed for that within 400 cases |
| Pay the fee from the carrier of another token output | A transfer needs a second output for its remainder. That takes three token inputs, and gives about the least rate that full nodes relay |
| Give the offer a larger carrier | Every node reads a sale's price as its payout less the usual carrier, so it would misstate each such sale, on released nodes too |
| Have each opening set a coin apart for the fee | It shares the offer's fate, and so would fix new offers. But it ties up a fee for as long as each offer stands, and needs a new line in the balance |
