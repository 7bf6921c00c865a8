# unshown-order-is-repeated: an older copy of a wallet repeats a keyed order that no block and no provider shows

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_repeat_shuts_out_an_order_that_no_provider_shows`, `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone`
- **Found by:** a model that fixed the rest of the bug

The [survey](put-back-folder-forgets-an-unmined-order.md) can't see an order that no provider shows in its time. It may have reached only a miner, a liar or a slower provider, have left their mempools, or be a live swap that its maker has yet to sign.
In one world the lost file signed such an order, and in the other the order never reached the node. The folder, the chain and every answer are the same, and the repeat must be refused in the first and paid in the second.

**What the argument leaves out.** It shows that a copy can't know of the order, and not that it must pay twice. Every unmined order descends from some coin of the wallet. If a copy moved all of its coins before it took a new key,
and searched up to that block, the lost order would be either found or shut out, and both worlds would pay once. That would cost a fee and a block, link all of the coins, and end every other unmined order and open offer of the lost file.
It is a price that a known copy could pay. A disk image would have to pay it at each start. It has not been built, and no test shows the fault.

Two more cases are choices. A disk image gives a provider that it hears 5 s, where a known copy gives 45 s. And its keyed `cancel` or `bump` does not wait for the survey at all, although a provider could show the first one.

**Fix.** With [keys that the chain enforces](../idempotency-keys.md) a copy need not know of the order, and a known copy refuses new bare keys. The sweep above would not have been enough, since a fork can bring a deposit back.

**The limit.** The two worlds stand for a bare key in a disk image, and in a copy whose owner has wrongly declared it the only one.
