# K4: an offer can be taken while the wallet is locked, if its cancellation has lost the coin for its fee

- **State:** open
- **Test:** `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_though_a_fork_has_taken_all_the_coin_that_it_had`, `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_whose_cancellation_was_paid_from_a_purchase_that_loses`
- **Found by:** a model, in the project's own journal

A new cancellation needed a signature. The wallet now pays the fee from a final coin if it has one. Otherwise it signs ahead one cancellation for each coin that it would have if
that one were lost, keeps them to itself, and sends one when it is needed. That fixes the race and the fork, and costs about half a kilobyte of the wallet's file for each.

What is left is a wallet none of whose coins survive, such as one whose only coin was a deposit that a fork kills. Coin that comes later can't be signed for while it is locked.
The first test shows that, and is expected to fail. The same holds for a cancellation that release 7457b59 made, until the upgraded wallet signs its next order.

A signature names the output that it spends. So a locked wallet can pay a fee only from outputs that it knew when it was last unlocked, and in this case only token outputs are left of those.
A fix must either take the fee from them, or keep coin back beforehand. The first of these ways was built and undone, and the others were only worked through:

| Way | Why not |
|---|---|
| Spend the offer's output as plain coin, all of it for the fee | The offer ended, but its tokens were detached. That freezes them for 200 blocks, where unlocking would have ended the offer at once. The random test of payments failed for that within 400 cases |
| Join the offer's tokens with another token output, and pay the fee from the spare carrier | It does nothing for a wallet that offers all its tokens. With Bitcoin's dust limit it pays under 2 units a virtual byte, and the other tokens are stuck for as long as that is too little |
| Give the offer a larger carrier | Every node reads a sale's price as its payout less the usual carrier, so it would misstate each such sale, on released nodes too |
| Have each opening set a coin apart for the fee | Every offer would pay for one more output and later one more input, which is 101 virtual bytes on top of about 280. The coin would be tied up while the offer stands: about 24,000 units to be enough at the highest estimate, and a smaller one fails when fees rise. Released offers would still have none |
| Have payments leave a fee for each standing offer | `send ADDRESS all` would no longer empty a wallet, and payments that the balance covers would be refused |

The last two would work for new offers, and are worse than the bug, because they cost every seller. The bug needs all of these: the seller spends all its coin while an offer stands, it cancels with a deposit that is not final,
a fork replaces that deposit, and new coin comes while the wallet is locked. Until that coin comes, an unlocked wallet can't cancel either. The item says what it waits for, and the worst outcome is a sale at the seller's own price.
