# free-port-lacks-udp: a node on a port that the system picked may take no QUIC callers

- **State:** fixed
- **Test:** `crates/node/src/net/mod.rs::a_listener_leaves_a_port_that_is_taken_for_udp_unless_it_was_asked_to_have_that_one`
- **Found by:** a model that looked for the causes of [flood-test-fails-under-load](flood-test-fails-under-load.md)

With half of the machine's free UDP ports taken, the test of a QUIC flood failed in 5 of 8 runs with "only 0 handshakes ended".

**Cause.** A node that is given port 0, or whose usual port is taken, lets the system pick one. The system looks only at TCP. If that port was taken for UDP, the node put its UDP socket elsewhere, and callers could reach it only by TCP.

**Fix.** Such a node tries up to 16 ports, until it has one for both. A port that the operator has chosen never moves for this. The same test then passed in 8 of 8 runs.
