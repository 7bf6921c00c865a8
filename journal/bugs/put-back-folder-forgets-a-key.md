# put-back-folder-forgets-a-key: a payment that is repeated with its key is made twice if an older data folder was put back meanwhile

- **State:** open
- **Test:** `crates/wallet/tests/trading/payments.rs::a_key_holds_though_an_older_folder_is_put_back`
- **Found by:** a model that tested the wallet

Only the wallet's file holds an order's idempotency key. An older copy of the folder, an older backup and the words all lack it, so they find the payment on the chain and take the retry for a new order.

No fix has been built. The chain does not tell a retry from a second, equal payment, so there are two ways:

| Way | Cost |
|---|---|
| Refuse a keyed payment that equals one which this file did not sign | After a restore it refuses every recurring payment, and it misses a payment that is not yet mined |
| Put a salted hash of the key into an input's sequence number | It marks the wallet's transactions for every observer, and also misses one that is not yet mined |
