# macos-cannot-punch: a Mac could not punch a hole to an IPv4 peer

- **State:** fixed
- **Test:** `crates/node/src/net/udp.rs::a_punch_needs_only_one_of_the_hop_limits`
- **Found by:** a model that read the code against other systems' manuals

macOS refuses the IPv4 hop limit on an IPv6 socket, and the punch ended there. It now lowers both limits, and needs one. The test imitates the refusal.
