# N28: a router's port stays open after a crash

- **State:** fixed
- **Test:** `crates/node/src/net/mapping/tests.rs::no_port_is_taken_that_would_outlive_a_crash_for_good`
- **Found by:** a model that read the code

On a UPnP router that knows only permanent mappings the node took one, and a crash left it for good. It now takes none there, and relays by hole punching if it can.

A leased port still stays for the rest of its 20 minutes. A process that has died can send nothing, and the router can't tell it from one that is quiet.
