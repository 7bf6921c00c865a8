# total-before-search-misses-far-tokens: a wallet with no far keys confirmed too few tokens until its search had led it past the ring

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::payments_that_run_on_past_the_ring_count_only_inside_it_and_can_all_be_moved_in`, since [only the rings count](../counted-keys.md#only-the-rings-count) now
- **Found by:** a model, while it wrote the rule for counted keys

Other software ignored the range of a created wallet's token descriptor, and payments ran on past index 539 while the wallet was away. None of the keys from 500 to 539 held tokens when it returned,
and no block that it replayed paid them. It had no sign that it had left its ring, so it confirmed too few KST until its search had ended.

Only marked transactions now extend the reach of tokens, and a wallet that has missed blocks gives no balance until it has searched them.
[The entry on counted keys](../counted-keys.md#when-kst-waits) has the options, and says what is left while every provider has pruned those blocks.
