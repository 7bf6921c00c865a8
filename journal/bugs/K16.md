# K16: a payment or a swap that rests on a removed deposit does not end by itself

- **State:** open
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_payment_from_a_deposit_whose_parent_has_lost_ends`, `crates/wallet/tests/trading/cancelling.rs::confirmed_tokens_come_free_of_a_deposit_whose_parent_has_lost`
- **Found by:** a model, in the project's own journal

Such an item stayed `pending`, counted in the balance, and could not be cancelled if it spent nothing else. It now says why it is stuck and counts in no balance.
`cancel` always works, frees its other coins, and stops the wallet sending it.

It still does not turn `conflicted` when an ancestor of the deposit loses, because the wallet does not know those ancestors. Its other coins wait until its owner cancels it,
and an item that has none then stays `cancelling`. A recorded run of 200 s with forks and replaced deposits ended with four such items, none of which the load had cancelled.
The first test shows it, and is expected to fail.

A full fix needs a query for the ancestors of a removed deposit, with proofs, and was not tried. A deposit whose parent was merely dropped can be mined at any time, and must stay open even then.
