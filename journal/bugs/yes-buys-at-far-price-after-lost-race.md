# yes-buys-at-far-price-after-lost-race: `buy --yes` pays ten times the market's price after a lost race

- **State:** fixed
- **Test:** `tests/market/slips.rs::yes_signs_no_far_swap_behind_cheap_ones_or_in_place_of_a_row_that_has_gone`
- **Found by:** a model that tested orders on the real programs

Two traders ran `buy 100 --for 0.1 --yes` at once. Both previews showed a lot at 0.01, and the loser then bought the next lot for 0.1. With no race, 960 cheap KST hid 40 at ten times the median.

**Cause.** Only the preview's mean price was weighed, and with `--yes` the order kept to nothing but its limit.

**Fix.** A preview weighs each of its swaps, and gives the `far_limit` beyond which a swap would be far. The command passes that with the order, whose every swap then keeps to it. Lowering `limit` instead would have changed what a bare key stands for. Weighing again in the order would have made it wait for the recent swaps a second time, and a book whose cheap row has gone calls its dear one usual.
