# returned-order-is-not-withheld: a copy replaced a refused order that had come back to the mempools

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the fixes for keys

A copy refused a rent's key. The rent left the mempools, so the copy [freed its coin](copy-waits-for-evicted-order.md). The rent was sent again, and the copy's next payment replaced it.
The finder also feared that the key would be accepted. That did not repeat, since a released list still refuses its keys.

**Cause.** The wallet asked providers again only while it withheld coins.

**Fix.** It asks at each block for as long as a refused order can be mined. If a witness lists one again, the saved lists count again. That takes a record of one byte, so a liar that keeps changing its answer can't make the wallet save more lists.

**The cost.** The call to each provider at each block goes on until a block spends the order's coin. The journal has a new record, `Returned`.

**What is left.** The wallet learns of a return at the next block. A payment before then can replace the order, whose key then gets `wrong_state` and is free after a block. No promise breaks: the manual withholds the coins again only at a later block, and the order is paid once.

**Since then.** Withheld coins went with the move to [keys that the chain enforces](../idempotency-keys.md). A copy [may replace such an order](unwaiting-order-replaces-lost-one.md), but no longer calls it placed before it is mined.
