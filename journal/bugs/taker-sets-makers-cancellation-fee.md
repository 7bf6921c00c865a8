# taker-sets-makers-cancellation-fee: a taker chose what a maker paid, unasked, to cancel a refused swap

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/claims.rs::a_maker_cancels_unasked_only_at_its_own_rate_and_out_of_its_fee_budget`
- **Found by:** a model that reviewed the design

The cancellation took its rate and its ceiling from the swap's whole fee. The taker sets that, and need never pay it. For 6,000 units it made a maker
burn 2,194,889.

Each side now goes by what its owner agreed to. For a taker that is its own fee. A maker pays its own estimate out of the quote's fee budget, so a
repeat can't cost more than the preview said. The swap's whole fee can only lower the ceiling.

The cost: a maker whose budget is used up, or is 0, leaves the refused swap open, and its taker may complete it later at the agreed price. The item's
`paused` says so. The next fill spends the same output for free, and the owner can cancel. Cancelling beyond the budget and ending the quote was
rejected, since any stranger could then end any quote.

A charged cancellation is a new kind of record, so release 7457b59 can't read a wallet that has one. The case passes, with its trigger and without.
