# key-check-misses-a-hidden-payment: an older copy repeats a mined payment that most providers hide or have pruned

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_takes_no_new_key_while_no_provider_has_some_of_its_blocks`, `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that read the code, and one that tested with a pruned full node

A new key counted as unused once most of the providers that answer had been searched. Two quick liars that hid a payment of base coin thus outran the honest provider.
The search also passes blocks that no provider has, and the check took those for searched.

The [survey](put-back-folder-forgets-an-unmined-order.md) now waits for each provider's blocks as well as its mempool. A wallet that knows itself to be a copy does not end it while the search lacks pruned blocks.

**The cost.** While no provider has some of the blocks that such a copy needs, it refuses new keys with `wrong_state`. Orders without a key still work, but the page gives every order one.
