# live-rest-cannot-be-taken: A limit order's live rest is listed for more than any taker can get

- **State:** open
- **Test:** `tests/open-bugs/live-rest-cannot-be-taken.py`
- **Found by:** a model that tested the market

No fix has been tried.

- **Promise:** M17: quotes are listed "for no more than it could trade now". Also T4.
- **Steps:** A seller's 1,200 KST are in 12 outputs, as the node's own split leaves them. It runs `sell 1200 --for 0.12 --rest --live`. A buyer takes 10. After a block, a buyer orders all that is left.
- **Got:** The book and the preview show 1,190 KST. The order waits 12 s, buys nothing, and gets `no_match`: "the maker is busy". It happens again after later blocks. The seller's history shows no pause. A plain quote sells all 1,190.
- **How often:** 3 of 3. The control passes.
- **Cause:** After a fill, the order's line is on base coin, which each share must also spend (`crates/wallet/src/share.rs:140`). That makes 13 inputs, and 12 are allowed (line 227). The listing counts 12 outputs of stock all the same (`crates/wallet/src/stock.rs:85`), and the maker turns the error into `Wait` (`crates/market/src/maker.rs:188`).
