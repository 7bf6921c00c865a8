# refused-swap-spoils-limit-preview: after a lost race, a limit sale is previewed and then refused

- **State:** open
- **Test:** `tests/open-bugs/refused-swap-spoils-limit-preview.py`
- **Found by:** a model that checked a record of clients' calls

The preview shows four lots, and the order gets "its coin is in a transaction that waits for a block". Nothing is signed. 0.5.0 takes the order.

**Cause,** from the code. The first lot spends the refused swap's coin on purpose. That swap is then its rival, so the lot's change is not free, and the second lot is refused. The preview takes that change for free.

No fix has been tried.
