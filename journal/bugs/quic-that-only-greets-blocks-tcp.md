# quic-that-only-greets-blocks-tcp: a network that passes only QUIC's handshake keeps a node unsynced

- **State:** fixed
- **Test:** `crates/node/src/driver/delivery.rs::quic_fails_when_it_is_dead_or_throttled_and_tcp_works`, `tests/routers/bad_days.rs::undelivered`
- **Found by:** a model that tested laptops behind faulty routers

The node was unsynced for the whole 120 s, although TCP reached every provider.

**Cause.** A finished handshake counted as a win for QUIC, so each new dial gave QUIC its head start again.

**Fix.** A stalled QUIC connection is tested against TCP. The node now syncs in 2.3 s. [Networks that half work](../half-working-networks.md) has the options.
