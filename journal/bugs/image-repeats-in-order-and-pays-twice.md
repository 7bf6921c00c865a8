# image-repeats-in-order-and-pays-twice: a disk image repeated two lost orders in turn, and paid the second twice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::no_deposit_changes_the_further_coins_of_an_order_with_a_bare_key`
- **Found by:** a model that tried to break a fix

The first repeat took a new deposit as its second input. That left an older coin for the second repeat, which then had no coin in common with its lost order.

**Cause.** Only an order's first coin went by age.

**Fix.** All come from the oldest coins that are enough, unless that takes many inputs. Other cases remain in [the open bug](disk-image-pays-bare-key-twice.md).
