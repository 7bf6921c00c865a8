# disk-image-pays-bare-key-twice: A disk image pays a bare key twice after the full node loses its mempool

- **State:** open
- **Test:** `tests/open-bugs/disk-image-pays-bare-key-twice.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** W17. docs/promises.md states the limit.
- **Steps:** Pay 1 coin with the key `rent`. A miner has it, and the provider's full node restarts without its mempool. A deposit is mined. Put back an older image of the data folder, and repeat the key.
- **Got:** The repeat is signed from the new deposit, and the payee gets 2 coins.
- **How often:** 3 of 3. With the mempool kept, it gets `key_undecided`.
- **Cause:** `crates/wallet/src/key_coin.rs:200`: a bare key names no coin.
