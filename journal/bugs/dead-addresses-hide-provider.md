# dead-addresses-hide-provider: a provider's third address is never tried

- **State:** fixed
- **Test:** `crates/node/src/net/dial/mod.rs::the_last_of_eight_addresses_is_tried_in_time_though_the_others_are_silent`
- **Found by:** a model that tested the connectors

Addresses were tried one after another for 5 s each, and the whole dial had 8 s.

Each address, and each record of a name, now starts half a second after the one before, or at once if that has failed. A slow first address can cost a provider with several a second handshake.

The case that first showed it passes, with its trigger and without.
