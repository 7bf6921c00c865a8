# N32: a maker with one output turns away some of a crowd of slow takers

- **State:** no fix possible
- **Test:** `crates/market/tests/market/trading/faults/races.rs::a_maker_with_one_output_serves_every_slow_taker`
- **Found by:** a model that read the project's journal and docs

Each swap from one output spends the change of the last, whose txid is not known until that taker has built it. So takers are served in turn, and one
that has waited 12 s gives up with "the maker is busy". It has signed and paid nothing.

The test's six takers could all be served. A taker hears the same `Wait` from a maker with a crowd and from one that lies and will never trade, but only because `Wait` carries no evidence.
It could name the maker's last swap, and the taker could wait on while providers confirm new ones. That changes the market's messages, and has not been tried.

That would only move the limit. For a large enough crowd no wait is long enough. Full nodes relay only 25 swaps in a block that descend from one output, however the swaps divide their change, so the rest wait for blocks.

The default fee budget splits the stock into 12 outputs, so this takes a budget of 0 or the first block.
