# G1: a swap that could still confirm was reported as "No swap went through"

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/silence.rs::a_pause_of_the_takers_node_hides_no_maker_and_its_swap_is_not_reported_as_failed`, `tests/market/trading.rs::a_taker_that_crashes_after_signing_cancels_once_it_is_back`
- **Found by:** a model that tested the page

An order's totals left out a fill that was `signed` or `cancelling`, although the maker may have sent that swap. The API said 0 tokens, the command
failed, and a trader or a program would order again.

The totals now leave out only what is `cancelled` or `conflicted`. `undecided` has the part that may go either way, and a warning says when to order
again. The command prints that and exits with 0.

On the page the receipt follows its items. It reads "Undecided" while one is `signed` or `cancelling`, and says that no swap went through only once
all have failed. The test is `tests/page/consent.js`, "calls a swap undecided while it can go either way, and then says which". It alters the state of
a real swap on the way to the page.

The steps were rerun on real nodes, with six kills from 60 to 330 ms after confirming. One signed nothing and said so, four read "Order placed", and
one read "Undecided", and then confirmed.
