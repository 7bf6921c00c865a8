# returning-provider-holds-coin-total: One returning provider takes the base-coin total back, and holds it

- **State:** open
- **Test:** `tests/open-bugs/returning-provider-holds-coin-total.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** B16, B6. W40 and W42 state this as a limit.
- **Steps:** One of three providers is cut off for 1,100 blocks, in which the wallet gets 5,000. It returns without its index, on a full node that takes 3 s for each old block. The other two answer everything.
- **Got:** The total goes from 5,000 at block 1161 to 0 at block 61, and is still there after 250 s, which is longer than all the wallet's waits together.
- **How often:** 2 of 2. With its index the total is current in 10 s.
- **Cause:** `crates/search/src/progress.rs:596` lowers the whole height, and `searcher/stand_in.rs:129` bars whole blocks past 1,024.
