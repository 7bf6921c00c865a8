# silent-liar-delays-restored-tokens: one silent liar delays a restore's KST

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::tokens_still_wait_for_a_slow_honest_provider_beside_one_that_never_answers`
- **Found by:** a model, when this fault test failed after its change

A provider answers no wallet, and signs a false commitment or none. A restore then gives no KST until it has [read every block whole](../unhelpful-providers.md#whole-blocks-without-a-limit), which takes a day or more for two years.
The test allows 1,000 s for 1,100 blocks. Its one honest helper gives four blocks in 19 s, so they take over 5,200 s.

This is a regression. The test passed while KST went on without such a provider, and that rule was removed because it [gave a wrong total](later-failures-count-as-obstruction.md).
`tokens_come_right_in_the_end_beside_a_provider_that_never_answers` shows that the total does come, and that the first one given is right.

A fix needs [a quicker way to end the search](../unhelpful-providers.md#a-commitment-of-its-own-or-none) that costs no honest provider its say.
