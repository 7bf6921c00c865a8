# unsynced-ladder-cannot-back-off: an unsynced maker's ladder can't back off if its rungs change their order or number

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ladders.rs::an_unsynced_ladder_backs_off_though_its_rungs_change_their_order_or_number`
- **Found by:** a model that tested the clients

A maker with no provider raised its large rung above its small one, and got `unsynced`. The old ladder came back with the provider, and a taker bought at the old price.

**Cause.** Rungs are paired by rank, and each that was larger than the old one of its rank had its funds checked, which needs a synced node.

**Fix.** Funds are checked only on a side whose rungs come to more tokens than before. That also lets a maker whose stock has shrunk make such a change.

**Cost.** A ladder that joins its rungs may have one that is larger than the stock. It is listed for what is free.
