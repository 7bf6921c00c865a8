# first-answer-hides-price-warning: one liar can keep a new node from warning of a bad price

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/waits.rs::providers_are_asked_for_swaps_again_while_any_is_unheard`
- **Found by:** a model that read the code. It was not shown on real nodes

A node that lacks recent blocks asks providers for the latest swaps. It kept the first answers for as long as it lacked those blocks.
So if only a liar answered in time, with no swap, no later preview warned of a bad price, or said that it could not.

**Fix.** The answers are kept only if all providers gave one. Those of most providers serve for one block, and those of fewer for one preview, which says so if they prove no swap.

**Cost.** Beside a silent provider that is current, such a node's first preview after each block waits 250 ms, and previews say for 3 s that they may lack swaps. Every preview waits 3 s while half of them are silent.
