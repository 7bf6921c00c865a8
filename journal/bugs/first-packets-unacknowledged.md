# first-packets-unacknowledged: a lost first reply over QUIC waits for a probe time-out

- **State:** open
- **Test:** `crates/node/src/net/quic/tests.rs::a_callees_first_reply_is_repeated_as_soon_as_later_ones`
- **Found by:** a model that tested the ping after each flight

A caller sets no timer to acknowledge its first packets after the handshake, probably because the library drops that timer when it acknowledges the handshake itself. The callee's first probe ends that.
On a simulated line of 80 ms, a lost first reply therefore arrives after 353 ms.

[Acknowledging those packets at once](../attempts/first-acks.patch) gives 162 ms. But `random_loss_costs_a_download_little_and_the_line_is_not_flooded` then failed in 13 of 16 runs, with up to 4% of its packets overflowing the line where 3% may.
Without the patch it fails in 1 of 16, with or without the ping. Both need a closer look at how slow start ends.
