# mixed-rosters-hide-maker: a taker with another roster called the wrong provider for a maker

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/hosts.rs::a_taker_with_another_roster_reaches_a_maker_through_its_provider`
- **Found by:** a model that tested the market

A sheet named a provider that passes calls on to its maker by that provider's place in the roster. While nodes had different rosters, a taker called another
provider and then hid the maker. A sheet now names the first 8 bytes of the provider's key.
