# split-repeats-change-address: Change keys repeat after 20, not 500, also on the token chains

- **State:** open
- **Test:** `tests/open-bugs/split-repeats-change-address.py`
- **Found by:** a model that checked a record of clients' calls

No fix has been tried.

**Promise:** W34 (keys are handed out in order, and repeat only after 500).

**Steps:** No fault. In a new wallet with one coin, run `outputs split 50 --coin`, and mine it.

**Got:** The 50 outputs lie on 20 addresses, and 31 of them share one. In loads, busy wallets likewise paid one change address from over 20 separate payments and swaps, which links them on the chain. No balance is wrong.

**How often:** Every run.

**Cause:** `crates/wallet/src/ring.rs:55` hands out the same key again once 20 keys are unpaid in a block. That is meant for other wallets' gap limit, but it also applies to the token chains, and docs/wallet.md says that change first repeats at the 501st payment.
