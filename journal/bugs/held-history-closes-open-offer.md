# held-history-closes-open-offer: a copy says that an offer is not open, although the ledger holds its tokens

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random.rs::a_copy_calls_an_offer_open_that_the_ledger_holds`
- **Found by:** the random test `a_copy_of_a_wallet_never_contradicts_it`, in one of about 2,000 fresh cases

A copy's history is held at the shown block after forks, and its search has yet to place an offer's opening on that chain. The wallet has no entries for that block, so `is_live` takes the offer for unopened, and gives `open: false`.
The item still reads `signed`.

**Cause.** A restart loses the entries, so the file saves the ledger's answer for each offer. A held history saved none, and distrusted any earlier one whose opening was unplaced.

**Fix.** The answer is saved whenever the wallet has the entries of the history's block, and is distrusted only if a fork has come since.
