# undone-put-back-opens-wrong-wallet: undone-put-back-opens-wrong-wallet

- **State:** open
- **Test:** `tests/open-bugs/undone-put-back-opens-wrong-wallet.py`
- **Found by:** a model that tried to break a fix

No fix has been tried.

- **Promise:** O6; journal/two-journals.md says that two copies over each other are refused.
- **Steps:** stop a node with 1,000 KST and 20 starts. `cp -a a saved; cp -a b/. a; cp -a saved/. a`, where b is an empty wallet's folder. Start.
- **Got:** 0 KST, and the funded journal becomes `.orphan` (2 of 2; control passes). Another put-back after that start mends it.
- **Cause (read):** crates/store/src/journal/choice.rs: cp keeps the birth of a's marker, so only b's counts as a copy.

