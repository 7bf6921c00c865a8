# endings-hold-up-orders-after-start: After a start, a seller's orders queue behind all of its offers' endings

- **State:** open
- **Test:** `tests/open-bugs/endings-hold-up-orders-after-start.py`, which is run by hand
- **Found by:** a model that ran stress tests

No fix has been tried.

**Promise.** W21 (a pending transaction goes to every provider) and M37 (`end_held_by` says how many providers hold an ending). No limit on offers is stated.

**Steps.** With 14 providers and a round trip of 0.3 s, place 80 limit sales of 8 lots, each with an end. Wait until every provider holds every ending. Restart the node, and make a payment 3 s later. The control's lots have no end.

**Got.** The payment reaches a full node after about 10 s. Before the restart, and in the control, it takes 0.3 s or less.

The start's processor time grows with the square of the lots: 1 s for 256, 8 s for 1,000, 22 s for 2,000 and 49 s for 3,000, at a round trip of 0.08 s.
With 3,744 lots on a busy machine, a core still spun after 190 s, and 3,333 lots read as held by no provider. That was seen once.

**How often.** Every run.

**Cause.** Each start hands every ending to every provider at once (`crates/market/src/trading/handover.rs:61`). Only 16 calls may be open on a connection, first come first served (`crates/protocol/src/net/calls.rs:51`), so a submission waits behind them all. `send` also scans every waiting call for each question and answer, and the 20 s deadline runs while a call waits.
