# news-announces-reorged-deposit: the news says "Received" of a deposit whose block the node has stepped back from

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/news.rs::a_deposit_that_nobody_has_heard_of_is_not_told_while_the_node_has_stepped_back_from_its_block`
- **Found by:** a model that tested the core

Two of four providers hung during a fork. For 12 s the news said "Received 1 coin" of an item that the same reply called `reorged`.

**Cause.** A step back changes no item's phase, so that it makes no news. An arrival that the reader had yet to hear of was told by that phase.

**Fix.** Such a notice is held back, and the reply's `cursor` stops before it, so that it comes if the block returns. For `on_event` the other notices wait behind it, or they would come twice.

**Cost.** Until the block returns or is replaced, marking the news as seen does not clear later notices.
