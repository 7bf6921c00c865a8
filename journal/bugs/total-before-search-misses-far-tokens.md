# total-before-search-misses-far-tokens: a wallet with no far keys confirmed too few tokens until its search had led it past the ring

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::a_copy_with_no_far_keys_gives_no_total_before_its_search_has_led_it_past_the_ring`, `crates/wallet/tests/trading/reach.rs::a_restart_does_not_end_the_wait_of_a_restore_or_of_a_copy_that_has_skipped_blocks`, `crates/wallet/tests/trading/reach.rs::copies_agree_after_random_payments_to_any_index_and_forks`
- **Found by:** a model, while it wrote the rule for counted keys

Other software ignored the range of a created wallet's token descriptor, and payments ran on past index 539 while the wallet was away. None of the keys from 500 to 539 held tokens when it returned,
and no block that it replayed paid them. It had no sign that it had left its ring, so it confirmed too few KST until its search had ended.

Only marked transactions now extend the reach of tokens, and a wallet that has missed blocks gives no balance until it has searched them.
[The entry on counted keys](../counted-keys.md#when-kst-waits) has the options, and says what is left while every provider has pruned those blocks.
