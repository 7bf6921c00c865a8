# restored-copy-misses-own-rows: a restored wallet showed its own live rows as a stranger's

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/listings.rs::a_restored_wallet_knows_its_bid_on_any_of_its_coins`
- **Found by:** a model that tested the wallet

A node knew its own sheets by the outputs on which it could list itself. Another copy's sheet may stand on base coin that this copy has not found yet, or that
it keeps no proof of. A node now knows them by the key that signed them.
