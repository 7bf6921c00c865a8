# restore-misses-coin-before-genesis: A restore gives a total that lacks coin from before the genesis

- **State:** open
- **Test:** `tests/open-bugs/restore-misses-coin-before-genesis.py`
- **Found by:** a model that followed up leads

This is [K7](K7.md), shown on real programs. That file has the cures that were tried or weighed.

- **Promise:** B1, W3. K7 states the limit.
- **Steps:** Pay 5 coins to some words' first BIP86 address before the token's genesis, and 1 after it. Restore the words.
- **Got:** The total is 1 coin and `unknown` is null, where the full node has 6. `not_counted` does say that older coin is left out.
- **How often:** 3 of 3. The control passes.
- **Cause:** `crates/wallet/src/balance.rs:114` and `:182` count only from the genesis.

A fix takes these steps, of which none is built:

1. Each unpruned provider lists, once, the taproot outputs that were unspent at the genesis, and commits to that list as one more part of its index.
2. A restore looks its keys up in that part, with the same helpers and hearings as for any other.
3. For a hit, the wallet fetches the transaction, its branch, and the headers from its block up to the genesis. Only wallets with such coin pay for headers.
