# labelled-only-burns-other-kind: `receive --fresh --only --label` uses up addresses of the other kind

- **State:** open
- **Test:** `tests/open-bugs/labelled-only-burns-other-kind.py`
- **Found by:** a model that tested the wallet

No fix has been tried.

- **Promise:** W45.
- **Steps:** No fault. Payers of KST and of base coin come in turn, and each gets `receive --fresh --only KIND --label NAME`.
- **Got:** `no_fresh_address` after 250 of each kind, where 500 are promised. The other 250 went to no payer, so they stay unpaid and never come free.
- **How often:** 3 of 3. If all payers of one kind come first, 450 of each are served.
- **Cause:** `crates/wallet/src/addresses.rs:74` also renews the other kind whenever its newest address has a label.
