# later-failures-count-as-obstruction: a minute of failed calls costs the honest provider its say once liars have finished

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_minute_in_which_every_call_fails_costs_no_say_though_liars_have_finished`, `crates/wallet/tests/trading/figures/unhelpful.rs::coin_stays_unknown_while_the_honest_provider_fails_and_liars_give_no_block`
- **Found by:** a model that read the rule on obstruction; it has not been shown on real nodes

[The earlier fix](own-failures-count-as-obstruction.md) held only if calls began to fail before the liars had answered. When every call failed for 90 s from the third second of a restore, the wallet gave 1,000 tokens for a true 1,005.

**Cause.** KST went on without a provider that had failed calls for a minute, though failures can't show that it is not the only honest one.

**Fix.** That rule is gone. KST waits until the missed blocks are whole, and a [hearing](../hearings.md) ends the wait for a liar.
