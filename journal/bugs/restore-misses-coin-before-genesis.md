# restore-misses-coin-before-genesis: A restore gives a total that lacks coin from before the genesis

- **State:** open
- **Test:** `tests/open-bugs/restore-misses-coin-before-genesis.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** B1, W3. K7 states the limit.
- **Steps:** Pay 5 coins to some words' first BIP86 address before the token's genesis, and 1 after it. Restore the words.
- **Got:** The total is 1 coin and `unknown` is null, where the full node has 6. `not_counted` does say that older coin is left out.
- **How often:** 3 of 3. The control passes.
- **Cause:** `crates/wallet/src/balance.rs:114` and `:182` count only from the genesis.
