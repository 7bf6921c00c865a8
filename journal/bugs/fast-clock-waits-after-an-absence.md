# fast-clock-waits-after-an-absence: a node whose clock is far ahead is unsynced until the next block, after 13 block intervals away

- **State:** open
- **Test:** `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_is_synced_at_a_new_tip_after_a_long_absence`
- **Found by:** a model that judged the arguments of others

The node returns to a tip that is recent by the providers' clocks and old by its own, and waits to see a block arrive. It gives no wrong answer.

[The argument for a first start](fast-clock-waits-at-a-first-start.md) does not cover this, since the node has believed the providers' clocks once. It could save the difference between the clocks, where it now saves a deadline,
and apply that while they still show it. Liars who had deceived it once could then pass off an old tip at every later start. That trades a wait for a possible wrong answer, and was not built.

The audit met what is probably the same wait after a short absence. A node's clock was set 9,000 s ahead between two blocks, and it restarted before the next. It was unsynced for 82 s, until that came, which broke `served_nodes_get_synced`.
