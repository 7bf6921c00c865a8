# own-failures-count-as-obstruction: a restore gave its KST without an honest provider that answered each call in time

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_minute_in_which_every_call_fails_costs_no_provider_its_say_on_coin`, `crates/wallet/tests/trading/figures/unhelpful.rs::calls_that_failed_before_a_sleep_cost_no_provider_its_say_on_tokens`
- **Found by:** a model that read the rule on obstruction; it is in no release, and has not been shown on real nodes

Every call of a restore failed for 90 s, as it may in a crowd or on a bad line. Then all providers answered. Two liars were quicker than the honest one, and the wallet at once gave 1,000 tokens for a true 1,005.
The same happened if the honest provider's calls had failed before a sleep. The five tokens lay beyond the far keys, and the balance said that it might leave such tokens out.

**Cause.** A provider's failures counted until it had finished a whole page. They counted while no other provider did better, and only a further failure dropped those from before a sleep.

**Fix.** At first, a failure counted only while the provider trailed by over 1,024 blocks, and only until the node's next sleep or outage. [That left a case](later-failures-count-as-obstruction.md), so failures now cost no provider its say.
