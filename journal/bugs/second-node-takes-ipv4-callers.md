# second-node-takes-ipv4-callers: a second node on a Mac took the first one's IPv4 callers

- **State:** fixed
- **Test:** `crates/node/src/net/mod.rs::ipv4_alone_stands_in_for_a_missing_ipv6_and_not_for_a_port_in_use`
- **Found by:** a model that read the code against other systems' manuals

When `[::]:7413` was in use the node tried `0.0.0.0:7413`, which macOS grants. It now goes straight to a free port.
