# made-up-tags-stop-merges: One provider's made-up list stops every merge and split

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that played bad peers

One of five providers listed all of a wallet's coins as inputs of a made-up transaction. Every merge and split got `wrong_state`.

**Cause.** A split or a merge left out each coin that any provider listed.

**Fix.** It still leaves them out if it can. If it can't, it takes those that at most half of the providers list, as a payment takes them last. A maker's automatic splits do the same.

**Cost.** Such a split or merge can replace another copy's order that only a minority of mempools hold.
