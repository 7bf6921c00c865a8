# first-packets-unacknowledged: a lost first reply over QUIC waits for a probe time-out

- **State:** fixed
- **Test:** `crates/node/src/net/quic/tests.rs::a_callees_first_reply_is_repeated_as_soon_as_later_ones`
- **Found by:** a model that tested the ping after each flight

A caller set no timer to acknowledge its first packets after the handshake, probably because the library drops that timer when it acknowledges the handshake itself. The callee's first probe ended that.
On a simulated line of 80 ms, a lost first reply therefore arrived after 353 ms.

A caller now acknowledges those packets at once, which gives 162 ms. That had to wait until [slow start ended sooner](slow-start-overshoots.md).
