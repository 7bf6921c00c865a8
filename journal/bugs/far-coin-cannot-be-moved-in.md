# far-coin-cannot-be-moved-in: Base coin on a far token key is "not counted until moved in", and no command moves it

- **State:** open
- **Test:** `tests/open-bugs/far-coin-cannot-be-moved-in.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** O8: `wallet migrate` moves in what `balance` has found outside the rings.
- **Steps:** Pay 0.2 coin as a plain payment to key 511 of the token chain, and `wallet rescan --more-keys 100`. Run `wallet migrate` and `outputs merge --coin`.
- **Got:** `balance` says "Not counted: 0.2 coin ... until they are moved in". `migrate` says "the wallet holds nothing outside its rings", and `merge` does not see it.
- **How often:** 2 of 2, and once through a signer. On key 10, `merge --coin` frees it.
- **Cause:** crates/wallet/src/migrate.rs: `outside_ring` takes only coin branches, and `funds` in coins.rs keeps only plain coin or outputs with tokens.
