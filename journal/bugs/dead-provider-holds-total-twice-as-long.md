# dead-provider-holds-total-twice-as-long: a provider that dies and then falls behind holds the base-coin total for 82 s, where the manual says 45

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/downtime.rs::a_dead_provider_lapses_45_s_after_its_last_statement_though_it_falls_behind_meanwhile`
- **Found by:** a model that tested real nodes against the manual

A dead provider could be found stuck while it still counted as heard. Its 45 s then ran from that finding, and its earlier silence was ignored. They now run from whichever came first.
