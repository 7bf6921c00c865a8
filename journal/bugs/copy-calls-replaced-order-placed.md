# copy-calls-replaced-order-placed: an older folder replaces a lost payment, and then says that this payment is placed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that checked a record of requests

A rent with a key waited in the mempool, and an older folder was put back. It paid a shop with its only coin at a higher rate, which replaced the rent. The rent's repeat then got `key_used_elsewhere`, and the landlord got nothing.

**Cause.** A listed order ended only when a *mined* transaction shut it out.

**Fix.** While an unmined transaction of the copy's conflicts with the order or with an ancestor, the repeat gets `wrong_state`, and is told to try again after a block. It is then paid or refused, as that block has decided.
