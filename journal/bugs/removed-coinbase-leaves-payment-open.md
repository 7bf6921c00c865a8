# removed-coinbase-leaves-payment-open: What descends from another's removed coinbase stays open

- **State:** open
- **Test:** `tests/open-bugs/removed-coinbase-leaves-payment-open.py`
- **Found by:** a model that tested the market

No fix has been tried.

- **Promise:** trading.md: "If the new chain has replaced the deposit or one of its ancestors, those items become `conflicted`."
- **Steps:** A miner pays a shop from a reward that has just matured, and the shop pays a bill from that. A fork of 103 blocks replaces the reward's block. It takes a fork of over 100.
- **Got:** 20 blocks later both items are `reorged`. After `cancel` the bill stays `cancelling`.
- **How often:** 3 of 3. The control, in which the same fork replaces an ordinary parent, passed 1 of 1.
- **Cause:** crates/wallet/src/ancestors.rs:81 drops the coinbase that providers show. graph.rs:439 ends only a coinbase that the wallet itself had as mined.
