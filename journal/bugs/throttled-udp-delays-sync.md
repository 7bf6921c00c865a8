# throttled-udp-delays-sync: a node stays on QUIC where UDP is throttled

- **State:** not a bug
- **Test:** none
- **Found by:** a model that tested the core

With UDP held to 10 or 30 packets a second, a node synced about 17 s later than usual, and did not stall. The handshake succeeds there, so it is a slow line. Only blocked UDP is promised a fall-back to TCP.
