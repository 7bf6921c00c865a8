# taker-behind-calls-swap-void: a taker that was a block behind refused an honest swap

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/faults/blocks.rs::a_taker_that_lacks_the_block_with_the_makers_tokens_waits_for_it`
- **Found by:** a model that tested the market

An honest swap was refused with "it would move no tokens", and its maker was hidden for two blocks. The maker's tokens had been mined in a block that the
taker had yet to see, so the maker showed no parent for them and the taker's ledger had no entry.

A taker that can't see a share's tokens now waits up to 4 s for the block. A maker that has no such tokens costs it that time once, and is then hidden.
