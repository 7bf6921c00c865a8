# clock-set-back-prolongs-quote: a clock that is set back lets takers fill a quote after its time

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_clock_that_is_set_back_neither_prolongs_a_quote_nor_ends_it`, `crates/market/tests/market/trading/restarts.rs::a_share_lapses_during_a_pause_that_only_the_wall_clock_counts`, `crates/node/src/wallet/unlocking.rs::a_timed_unlocking_ends_once_either_clock_has_counted_its_time`
- **Found by:** a model that tested the market

A quote for 20 s was filled after 80 s, since its expiry went by the wall clock alone. A share and a timed unlocking had the opposite fault: they went by the elapsed time alone, which a paused virtual machine loses.
All three now end [by whichever clock comes first](../paused-quotes.md#two-clocks).
