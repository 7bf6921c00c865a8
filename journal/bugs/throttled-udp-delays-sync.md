# throttled-udp-delays-sync: a node stays on QUIC where UDP is throttled

- **State:** fixed
- **Test:** `crates/node/src/driver/delivery.rs::quic_fails_when_it_is_dead_or_throttled_and_tcp_works`, `tests/routers/bad_days.rs::undelivered`
- **Found by:** a model that tested the core

With UDP held to 10 or 30 packets a second, a node synced about 17 s later than usual. We first called that a slow line and no bug, but TCP on the same line was quick.

**Fix.** A connection that only trickles counts as stalled, and is tested against TCP. [Networks that half work](../half-working-networks.md) has the options.
