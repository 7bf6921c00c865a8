# G9: pausing the taker's own node during a swap hid the maker for 8 blocks

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/silence.rs::a_pause_of_the_takers_node_hides_no_maker_and_its_swap_is_not_reported_as_failed`
- **Found by:** a model that tested the page

The time-outs that passed during the pause counted as the maker's silence. A turn that comes over a second after its deadline now shows that the node
was paused, and no row that was under way is blamed.
