# slow-start-overshoots: a QUIC sender noticed a queue late, and overflowed the line

- **State:** fixed
- **Test:** `crates/node/src/net/quic/tests.rs::random_loss_costs_a_download_little_and_the_line_is_not_flooded`
- **Found by:** that test, which failed in about 1 run of 16

Slow start ended when the smoothed round trip showed a queue. That value moves once for each acknowledgement, so it lagged five times as far once peers acknowledged ten packets together. No release had the fault.

One long round trip now pauses slow start. [The journal](../transport.md#the-end-of-slow-start) has the figures.
