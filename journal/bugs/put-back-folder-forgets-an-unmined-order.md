# put-back-folder-forgets-an-unmined-order: an older data folder repeats a keyed order that no block shows

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_its_order_is_not_yet_mined`
- **Found by:** a model that fixed the wallet

This is the rest of [put-back-folder-forgets-a-key](put-back-folder-forgets-a-key.md). An older copy of the wallet can't see the key of an order that is not yet mined, of a live quote, or of what release 7457b59 signed.
An order whose inputs all need a time lock has no tag either, as when the issuer spends only outputs of the genesis transaction.
The repeat of an unmined order mostly takes the same coins, and only one of the two is then mined. If it takes others, both are.

In one world the lost file signed a payment with the key, and a miner or a lying provider holds it. In the other, that order never reached the node. The folder, the chain and every provider's answers are the same.
The repeat must be refused in the first and paid in the second. Likewise, a quote with this key and an equal quote with another leave the same fills, and so do two equal payments by release 7457b59.

Asking providers would narrow the first case, and not close it. The wallet would have to name all of its coins to every provider after each start, since it can't tell that its folder is old, and lying providers could then block every keyed order.
