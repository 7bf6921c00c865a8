# event-names-a-later-block: an event calls a deposit `confirmed` at a block that is over 20 above it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/forks.rs::an_event_of_a_history_that_is_held_names_the_block_at_which_its_state_is_true`
- **Found by:** a model that checked a recorded load under faults

Eight deposits had a `confirmed` event when they were already over 20 deep. The record was not replayed, but the test shows one way to that. While the history is held at an older block, an item has its
state at that block, and its event named the wallet's tip. An event now names the history's block. Its `final` event follows when the history moves on.
