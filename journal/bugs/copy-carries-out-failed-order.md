# copy-carries-out-failed-order: A restored copy carries out a failed purchase after its replacement

- **State:** open
- **Test:** `tests/open-bugs/copy-carries-out-failed-order.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** K8, M4. failed-orders-key-outlives-it states the limit.
- **Steps:** Buy 100 KST with a preview's key. A rival outbids the swap, and deposits come. Once that is final, buy anew with no key. Eight blocks later, restore the words and repeat the old key.
- **Got:** The copy buys again, so the wallet has 200 KST.
- **How often:** 3 of 3. If the replacement uses a preview's key, the old one gets `key_expired`.
- **Cause:** `crates/wallet/src/key_coin.rs:210` takes a key for as long as its coin is free, and an order with no key need not spend that coin.
