# N23: one /24 gets 256 shares of referrals

- **State:** fixed
- **Test:** `crates/protocol/src/net/directory/listings.rs::a_network_group_is_drawn_no_more_often_for_having_many_addresses`
- **Found by:** a model that read the code

A provider drew relays by address. It now draws a network group, then an address in it, then a port.

`an_address_with_thousands_of_ports_gets_the_referrals_of_one_relay` had its 200 honest relays in one /24, which is the very pattern that this fix discounts. They now have a group each, and the test's bound is unchanged.
