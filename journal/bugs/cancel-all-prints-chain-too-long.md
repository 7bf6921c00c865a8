# cancel-all-prints-chain-too-long: `offer cancel-all` calls offers cancelled whose cancellations no full node takes

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/unsynced.rs::the_offers_whose_cancellations_a_full_chain_has_no_room_for_are_named_as_open`
- **Found by:** a model that tested the clients

With 16 unmined lots and no provider, the command said that it cancelled all, and `still_open` was empty. litecoind refused 7 lines as `too-long-mempool-chain`. The seller shut the laptop, and a buyer took those lots after the next block.

**Cause.** Each cancellation was checked alone, so its siblings were not counted among the first opening's 25 descendants.

**Fix.** The preview and `still_open` count the cancellations in the order of their signing, which is now also the printed order. They name each offer whose cancellation has no room as open until a block. Those are still signed and printed, since the openings may be mined already, and the same lines do after a block.

| Option | Result |
|---|---|
| **Name them** | Chosen. It is what the command promises for an offer that it must leave open |
| Replace an opening, as a synced `cancel` does | A default Litecoin node takes no replacement, and an unsynced wallet would have to choose coins and a fee |
| One child for several lots | A stale wallet can't know that none is sold, and one sale would void the whole child |

**Cost.** None. Whoever has such offers must still send the lines again after a block, or leave the node running.
