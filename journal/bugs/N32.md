# N32: a maker with one output turns away some of a crowd of slow takers

- **State:** no fix possible
- **Test:** `crates/market/tests/market/trading/faults/races.rs::a_slow_taker_that_a_maker_with_one_output_turns_away_is_told_why_and_pays_nothing`
- **Found by:** a model that read the project's journal and docs

Each swap from one output spends the change of the last, whose txid is not known until that taker has built it. So takers are served in turn, and one
that has waited 12 s gives up with "the maker is busy". It has signed and paid nothing.

**What was tried.** A taker went back to a busy maker whose new sheet showed that it was trading. That served four of the test's six, and was dropped. An order is promised to start no swap after 15 s, or 30 s of races.
Evidence in `Wait` would meet the same bound. Six could be served if the first swap split the maker's change, so that the rest went in parallel. That was not built. The first taker would pay for those outputs, and takers refuse a share of over three.
The maker would pay for their carriers, which a fee budget of 0 is promised to prevent. No promise says that every taker is served.

For a large enough crowd no wait is long enough. Full nodes relay only 25 swaps in a block that descend from one output, however the swaps divide their change, so the rest wait for blocks.

The default fee budget splits the stock into 12 outputs, so this takes a budget of 0 or the first block.

**The argument that this is a limit.** A swap's inputs must exist when it is signed, and the change of an unsigned swap has no txid. So one output serves takers in turn, and any bound on an order's time turns some of a slow crowd away.
More outputs cost a fee, which the maker has refused by a budget of 0, or which the node has paid and that waits for one block. A taker that is turned away has signed nothing, is told why, and may use the next row.

**A second reader upholds it.** The unbuilt split would serve this test's six, but only by spending what a budget of 0 forbids, and a larger crowd would meet the same bound.
Signing several swaps from the one output would serve all at once, and leave all but one conflicted. The test requires that half are served, and that the others are told why and pay nothing.
