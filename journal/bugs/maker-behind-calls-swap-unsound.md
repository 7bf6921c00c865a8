# maker-behind-calls-swap-unsound: a maker that was one block behind refused a good swap, and its taker paid to cancel

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/claims.rs::a_maker_that_lacks_the_block_with_the_takers_tokens_waits_for_it`
- **Found by:** a model that followed up leads

A taker shows no parents for tokens that are confirmed. A maker that lacked that block found no tokens, and called the swap unsound for good.

A proposal now names the taker's block, in a field that older makers ignore. If the check fails and the maker's chain lacks that block, it says to
wait, and the taker asks again for as long as the share lasts. A false block gains a taker nothing that staying silent would not.
