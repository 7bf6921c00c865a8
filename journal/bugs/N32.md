# N32: a maker with one output turns away some of a crowd of slow takers

- **State:** no fix possible
- **Test:** `crates/market/tests/market/trading/faults.rs::a_maker_with_one_output_serves_every_slow_taker`
- **Found by:** a model that read the project's journal and docs

Each swap from one output spends the change of the last, whose txid is not known until that taker has built it. So takers are served in turn, and one
that has waited 12 s gives up with "the maker is busy". It has signed and paid nothing.

No wait is long enough. Full nodes relay only 25 swaps in a block that descend from one output, however the swaps divide their change, so a large enough crowd waits for blocks.
And a taker hears the same `Wait` in two worlds. In one a crowd is ahead of it, and in the other the maker lies and will never trade. Its order must end in the second, and so ends in the first.

The default fee budget splits the stock into 12 outputs, so this takes a budget of 0 or the first block.
