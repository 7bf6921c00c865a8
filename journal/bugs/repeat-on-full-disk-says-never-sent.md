# repeat-on-full-disk-says-never-sent: a repeated order is said never to have been sent

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_repeated_order_gets_its_item_on_a_full_disk`
- **Found by:** a model that checked a recorded load

On a full disk, repeating a mined payment with its key gave `storage`, which means that the order is never sent. A client that believed it could pay twice.

Every order failed if the wallet could not save what it had seen of the chain, whatever the order had found. After such a fault the node now looks the key up in the saved wallet, and gives the first item.
It says `outcome_unknown` if the files can't be read, and for a market order that was placed before.
