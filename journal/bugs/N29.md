# N29: every wallet visits a provider that is late, at each block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_is_a_block_late_is_not_visited`, `crates/provider/tests/together/tables.rs::wallets_behind_a_relay_do_not_visit_a_provider_without_an_annex`
- **Found by:** a model that read the project's journal and docs

A wallet that had no annex from a provider 1.5 s after a block asked it directly, since relays might be withholding the annex. So a late provider met the whole fleet, and shed most of it.
[An earlier cure](../home-blocks.md#a-provider-that-is-late) was taken out, because liars could hide a deposit while the visit was put off. A second dropped the visit, and so left unheard a provider that could have answered.

Relays now [ask once for everyone](../unhelpful-providers.md#the-late-provider), and pass on the signed answer.

Addenda have since gone. A late provider [indexes the others' block unasked](../provider-index.md#the-others-block), and otherwise wallets take that block from relays.
