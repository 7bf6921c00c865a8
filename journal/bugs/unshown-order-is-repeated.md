# unshown-order-is-repeated: an older copy of a wallet repeats a keyed order that no block and no provider shows

- **State:** no fix possible
- **Test:** None, since the two worlds give the node the same bytes
- **Found by:** a model that fixed the rest of the bug

The [survey](put-back-folder-forgets-an-unmined-order.md) can't see an order that no provider shows in its time. It may have reached only a miner, a liar or a slower provider, have left their mempools, or be a live swap that its maker has yet to sign.
In one world the lost file signed such an order, and in the other the order never reached the node. The folder, the chain and every answer are the same, and the repeat must be refused in the first and paid in the second.
