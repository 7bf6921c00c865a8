# ipv4-taker-cannot-reach-maker: a taker with only IPv4 can't reach a maker that has both IP versions

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/hosts.rs::a_taker_with_either_ip_version_reaches_a_maker_whose_hosts_have_both`, `crates/node/src/net/dial/mod.rs::the_ip_versions_take_turns`
- **Found by:** a model that tested laptops behind faulty routers

Every host had both versions, and none of the taker's three orders filled.

**Cause.** Relays came to providers over IPv6 and were listed only there, and a sheet named each host by the address that the maker had dialled.

**Fix.** Dials alternate between the versions, a relay tells its callers its other address, and a sheet covers both. [Networks that half work](../half-working-networks.md) has the options.
