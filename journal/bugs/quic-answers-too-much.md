# quic-answers-too-much: an unproved QUIC caller can draw more than three times its bytes

- **State:** fixed
- **Test:** `lab/fuzz/src/quic.rs::one_byte_more_does_not_buy_an_unproven_caller_a_whole_datagram`
- **Found by:** the random test of the fuzz targets

One run showed 2,443 bytes drawing 7,472. The QUIC library sends a whole datagram as long as one byte of the allowance is left.

A callee now keeps its own count until the handshake ends, and drops what would go over.
