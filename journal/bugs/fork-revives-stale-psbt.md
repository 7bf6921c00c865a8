# fork-revives-stale-psbt: a fork let one bare key pay twice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_bare_key_pays_once_if_a_fork_frees_the_coin_of_its_stale_psbt`
- **Found by:** a model that read the code, and another that reproduced it

Once a block had spent the coin of a key's PSBT, a repeat gave a new PSBT on other coins. A fork then undid that block, and a signer that sends its own transactions had both mined.
The key now keeps its coin until the spend is final, as a preview's key does, and a repeat gets `key_undecided` until then.
