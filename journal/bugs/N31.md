# N31: a maker whose only peers are behind routers can't be reached

- **State:** open
- **Test:** `crates/market/tests/market/trading/faults.rs::a_maker_with_no_dialable_peer_can_be_traded_with`
- **Found by:** a model that read the project's journal and docs

A maker lodges only with dialable relays and providers that it is a member of. With none, its sheet names no route, and takers pass it over at no
cost. The dialler would have to keep one dialable peer while the wallet has quotes. That was not tried.

The quote now reads paused for that time, with the reason (`a_quote_that_no_relay_can_bring_takers_to_reads_paused`).
