# library-misses-a-stop: a program that follows a node's view waits for ever once the node has stopped

- **State:** fixed
- **Test:** `crates/provider/tests/together/following.rs::a_program_that_waits_for_the_next_view_can_learn_that_the_node_has_stopped`
- **Found by:** a model that tested the library

A stopped node's view never changes again, so `Handle::changed` never returns. A program had no other future to wait for, and the `watch` example hung after a fault without naming it. It showed no wrong balance.

`Handle::stopping` is now public, and the example waits for both and exits with the node's error. `changed` is as it was, since a loop around it would spin if it returned at once.
