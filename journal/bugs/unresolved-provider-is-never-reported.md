# unresolved-provider-is-never-reported: A monitor never reports a dead provider whose name no longer resolves

- **State:** open
- **Test:** `tests/open-bugs/unresolved-provider-is-never-reported.py`
- **Found by:** a model that tested the core

No fix has been tried.

- **Promise:** N2, N3, N11.
- **Steps:** The roster has host names. One of five providers is switched off, and its name gets NXDOMAIN. Restart one of three monitors, wait 75 s, and start a node.
- **Got:** That monitor gives the dead provider no outage and an uptime of 1.0. Nodes take the least report, so the start needs 10 s to be synced and 45 s for its base-coin total.
- **How often:** Every run. In the control the name still resolves, and both take under 2 s.
- **Cause:** crates/node/src/net/dial/resolver.rs:61 gives the error no kind, so `of_sounding` (crates/node/src/net/close.rs:23) calls it `Local`. crates/protocol/src/monitor/mod.rs:137 takes that for a sign of life every 2 s, although the other names resolve. A monitor that keeps running remembers the old address, which hides the bug.
