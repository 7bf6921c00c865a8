# limit-bids-stall-the-maker: With many limit bids, one look at the history takes a maker off the market

- **State:** open
- **Test:** `tests/open-bugs/limit-bids-stall-the-maker.py`, which is run by hand
- **Found by:** a model that ran stress tests

No fix has been tried.

**Promise.** W10 (`history` waits at most 1.5 s) and T4 (a live rest fills up to 21 swaps a block), within M17's 64 quotes.

**Steps.** Fund a wallet with one coin, and place 64 limit bids. Let a taker sell to the best one 840 times, which takes 40 blocks. Read the maker's open history once, and sell again meanwhile. The control posts the same bids as plain quotes.

**Got.** The read takes about 10 s of processor time, against 0.01 s in the control. It grows by 11 ms with every fill: 1 s after 150 fills and 4 s after 380. A swap goes from 0.02 s to 0.3 s.
The read holds the wallet, so the sale gets `no_match` after 6 s. The taker then hides the maker, and its next sale gets `no_match` too. The page and the example bot both read the history again and again.

**How often.** Every run.

**Cause.** `tip_of` (`crates/wallet/src/limit_order/line.rs:59`) walks an order's line from its root on every use. Orders that began at one coin share that line, so every fill lengthens all 64. For each quote, `pause_of` allots all quotes (`crates/wallet/src/quote/pauses.rs:48`). One read therefore costs 64 × 64 × the fills.
