# N31: a maker whose only peers are behind routers can't be reached

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/reach/punching.rs::a_maker_whose_peers_are_all_behind_routers_joins_a_dialable_one_and_keeps_it`, `crates/market/tests/market/trading/faults/hosts.rs::a_maker_asks_its_node_for_a_dialable_peer_for_as_long_as_it_has_quotes`
- **Found by:** a model that read the project's journal and docs

A maker lodges only with dialable relays and providers that it is a member of. A node with enough punched relays gave its dialable ones back, and did not count as
in need of another. Its sheet then named no route.

While the wallet has quotes, and for 15 minutes more, the node now keeps its last dialable peer. If it has none, it looks for one as a node with no peers does.
That costs a dialable relay one place for each such maker. Until a relay takes it in, its quotes read paused, with the reason.
