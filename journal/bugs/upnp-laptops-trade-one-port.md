# upnp-laptops-trade-one-port: two laptops took one UPnP port from each other for ever

- **State:** fixed
- **Test:** `crates/node/src/net/mapping/tests.rs::a_laptop_that_slept_past_its_lease_leaves_the_port_to_its_new_holder`
- **Found by:** a model that read the code against other systems' manuals

After a refused renewal the node released the port, and a router that checks no owner then removed the other laptop's mapping. The node now renews every forward, and forgets those that are refused as taken.
