# locked-restore-sells-cancelled-offer: A restored, locked wallet lets its cancelled offer be sold

- **State:** fixed
- **Test:** `tests/market/absence.rs::a_provider_sends_the_spare_of_a_cancellation_that_a_fork_has_undone`
- **Found by:** a model that followed up leads

An offer was cancelled at a rate that needed a deposit's coin. Its words were restored, and the new wallet was locked before its search ended. A fork of two blocks replaced the deposit, and a buyer took the offer by its text.

**Cause.** The spare cancellation, which spends nothing but the offer's output, was only in the old wallet's file. A locked copy can't sign one.

**Fix.** The spare now has the form of an ending that is due at once, and the wallet that signs it [leaves it with the providers](../handover.md). They send it whenever the ledger has the offer again, so the
offer stays cancelled even with no wallet running. A cancellation whose fee was raised with a coin gets a spare too. A restored copy can't tell whether providers hold one, so until it has signed its own, the item asks for one unlock.

**Cost.** Providers learn the spare, and keep it for 2,016 blocks. If it is needed, it pays the whole reserve, which is less than the cancellation that was lost.
