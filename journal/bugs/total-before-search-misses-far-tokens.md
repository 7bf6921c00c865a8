# total-before-search-misses-far-tokens: a wallet with no far keys confirms too few tokens until its search has led it past the ring

- **State:** open
- **Test:** `crates/wallet/tests/trading/reach.rs::a_copy_with_no_far_keys_gives_no_total_before_its_search_has_led_it_past_the_ring`
- **Found by:** a model, while it wrote the rule for counted keys

Other software ignores the range of a created wallet's token descriptor, and payments run on past index 539 while the wallet is away. None of the keys from 500 to 539 holds tokens when it returns,
and no block that it replays pays them. It then has no sign that it has left its ring, so it confirms its KST before its search has ended. The search corrects the total.

By the code, a restore from words has the same gap past its far keys, and the gap lasts for as long as no provider has the blocks.

Every cure gives up something that more traders depend on. [The entry on counted keys](../counted-keys.md#no-rule-is-free) has the reason and the options.
