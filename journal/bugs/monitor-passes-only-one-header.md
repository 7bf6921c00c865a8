# monitor-passes-only-one-header: a monitor passed on only one header when the roster was frozen, so nodes stayed synced

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::a_frozen_provider_passes_on_the_headers_that_its_full_node_lacks`, `crates/protocol/tests/rules/stale_minority.rs::providers_that_all_admit_to_lacking_a_block_make_no_node_synced_before_it_has_the_headers`
- **Found by:** a model that tested the core

Every provider's full node was stuck. Relays got the first of a monitor's five headers, and stayed synced five blocks behind.

**Cause.** Hosts announced only their target, and the providers' `lacking` dissents cut that back to the frozen tip.

**Fix.** Monitors, relays and providers that lack a block also announce their heaviest header, to members and to each node that arrives. A node that has been away, and finds that every current provider admits to lagging, gives those headers 10 s.

**Cost.** A start takes 10 s while every provider lacks a block. A heavier branch that no full node follows now reaches every node.
