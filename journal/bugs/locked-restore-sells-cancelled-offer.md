# locked-restore-sells-cancelled-offer: A restored, locked wallet lets its cancelled offer be sold

- **State:** open
- **Test:** `tests/open-bugs/locked-restore-sells-cancelled-offer.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** M7, S15. docs/promises.md states the limit.
- **Steps:** Cancel an offer at a rate that needs a deposit's coin. Restore the words, and lock before the search ends. A fork of two blocks replaces that deposit. Someone takes the offer by its text.
- **Got:** The offer reads `cancelled`, and no command asks for an unlock. After the fork it reads `cancelling` and says why, and it is then sold: the wallet has 900 of 1,000 KST.
- **How often:** 3 of 3. If the wallet is locked after its search, the offer stays cancelled.
- **Cause:** `crates/wallet/src/stalled.rs:152` needs a spare signature, which only an unlocked wallet makes.
