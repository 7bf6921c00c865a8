# losing-batch-reads-unpaid: a copy called paid payees unpaid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::the_copy_whose_chain_lost_does_not_call_paid_payees_unpaid`
- **Found by:** a model that tried to lose money with restored and copied wallets

Two copies signed one list with one key, at different fee rates. The losing copy saw that its first transaction had been replaced by another version. Its later ones read `conflicted`, also after a repeat of the key, although the other chain had paid those payees. A client would have paid them again.

Versions were recognised only by a common input, and later parts have none. A transaction that spends from one part, and pays what the next part pays, is now a version of that next part.
