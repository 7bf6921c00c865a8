# fork-makes-item-stuck: a reorganisation called an item stuck at once, and advised a higher fee

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::the_blocks_of_a_fork_make_nothing_stuck_even_if_the_wallet_first_steps_back` and `tests/page/rough-chain.js`, "follows a purchase through forks before and after it is signed"
- **Found by:** a run of the page's tests beside `litecoind`

An item's wait began anew at the block to which the reorganisation led. A wallet can see the chain step back before it sees the new branch. It then counted the branch's own two blocks, and the page said "Stuck" in place of "Reorged". No release had this.

**Fix.** The wait begins no lower than one block above the old tip.
