# changing-roots-stall-search: 40 made-up roots a second held every total

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::a_provider_with_ever_new_roots_has_few_calls_open`
- **Found by:** a model that tested the release, with a lying provider of its own

The wallet made a call for each root, each lasted a minute and went to every provider, and honest tables starved behind them. Now each open call sets aside 1 MB of its signers' allowance, so one provider has 24 at most.
A node keeps few calls open at any peer for roots that few have signed, and statements wake the search at most 20 times a second. In the case each total takes under half a second.
