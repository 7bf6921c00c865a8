# failed-orders-key-outlives-it: another copy carries out a failed order whose coin is still free

- **State:** no fix possible
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_restored_wallet_refuses_the_key_of_a_failed_order_whose_coin_is_still_free`
- **Found by:** a model that extended the exhaustive search of keys

An order fails by an input other than its key's coin, as when another buyer takes the offer. A copy that never saw it and is given its key places it, once.

**Cause.** The failure leaves nothing on the chain that has to do with the key.

**Why it is a limit.** Only a spend of the coin can end the key, and that costs a fee. The next order in a copy that saw the failure spends that coin, so ordering anew is safe.
