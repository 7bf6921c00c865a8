# put-back-folder-forgets-a-key: a mined order that is repeated with its key is made twice if an older data folder was put back meanwhile

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_an_older_folder_is_put_back`, `crates/wallet/tests/trading/repeats.rs::a_key_holds_whichever_version_of_its_live_swap_is_mined`, `crates/market/tests/market/trading/restarts.rs::a_taker_whose_older_folder_is_put_back_does_not_repeat_a_keyed_order`, `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_an_older_folder_is_put_back`
- **Found by:** a model that tested the wallet

Only the wallet's file held an order's idempotency key. An older copy of the folder, an older backup and the words all lack it, so they found the payment on the chain and took the retry for a new order.

A keyed order's transaction now has a tag in the sequence number of one input: 30 bits of a hash of the key, that input's outpoint and a salt that every copy of the wallet has. Higher fees and new versions of a swap keep it.
A copy that finds a key's tag in a transaction which it did not sign refuses the order with `key_used_elsewhere`, and names the item. A new key waits until the search has passed every block that could hide its order.

| Cost | Size |
|---|---|
| Observers can tell that a transaction had a key, and so that Kestrel probably made it | They learn nothing of the key, and can't link two tags |
| A keyed payment of base coin waits for the search of the newest block, and other keyed orders for that of blocks which the node has skipped | It gets `rescanning` after 20 s |
| A new key can match a tag by chance, and is then refused | Once in 2^30 for each keyed transaction that another copy signed |
| A tagged token transaction is longer in a bundle | 4 bytes |

| Option | Why not |
|---|---|
| Refuse a keyed payment that equals one which this file did not sign | After a restore it refuses every recurring payment, and every market order |
| Give the item, as a repeat usually does | A chance match would then report an order that was never placed. The lock time could hold more bits, but an offer's signature fixes it |
| Hide the tag in a signature | Wallets get transactions without their witnesses, which no txid covers |

[put-back-folder-forgets-an-unmined-order](put-back-folder-forgets-an-unmined-order.md) has the orders that are not yet mined.
