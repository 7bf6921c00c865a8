# later-failures-count-as-obstruction: a minute of failed calls costs the honest provider its say once liars have finished

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_minute_in_which_every_call_fails_costs_no_say_though_liars_have_finished`
- **Found by:** a model that read the rule on obstruction; it has not been shown on real nodes

[The earlier fix](own-failures-count-as-obstruction.md) holds only if calls begin to fail before the liars have answered. If every call fails for 90 s from the third second of a restore, the wallet still gives 1,000 tokens for a true 1,005.

Liars that hide everything finish at once, so their lead does not show that the node's calls work now. The case lies within [the stated limit](../unhelpful-providers.md#kst-goes-on-without-it), since the five tokens are beyond the far keys.

A fix could count a failure only if another provider has answered a call since the last one. The wallet would have to make such calls.
