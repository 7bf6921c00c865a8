# fork-relists-withdrawn-quote: after a fork, a withdrawn quote is back in every book

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_sheet_that_a_fork_took_the_stake_from_does_not_return_with_it`, `crates/market/tests/market/trading/faults/listings.rs::a_sheet_does_not_return_when_a_fork_undoes_the_spend_of_its_stake`
- **Found by:** a model that checked a record of clients' requests

A fork of one block put a sheet's stake back in the mempool, and the maker withdrew its quote. The next block mined the stake again, and the quote was in every book and in previews for up to 12 blocks. The maker signed nothing for it.
A changed price came back in the same way, and so did a sheet whose stake a fork had made unspent again.

**Cause.** When its stake left the ledger, the maker listed on another output and forgot the old sheet. Books keep such a sheet, and list it again when its stake returns.

**Fix.** The maker keeps the withdrawal that it signed ahead for each sheet that it has left, until that sheet expires. It publishes the withdrawal at any block that has the stake, also while it is locked.
The old sheet is listed for the moment that this takes to spread. A maker that [has stopped meanwhile](fork-relists-stopped-makers-quote.md) does not do it.
