# N29: every wallet visits a provider that is late, at each block

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_is_a_block_late_is_not_visited`
- **Found by:** a model that read the project's journal and docs

A wallet that has no annex from a provider 1.5 s after a block asks it directly, since relays might be withholding the annex. So a late provider meets the whole fleet, and sheds most of it.
[An earlier cure](../home-blocks.md#a-provider-that-is-late) was taken out, because liars could hide a deposit while the visit was put off.

Totals now wait for that provider, so a second try was safe: no visit while a statement of the last 15 s says that it lacks the block. It was built and taken out too. A provider whose ledger trails its full node can answer
a visitor, and without the visit it would hold every total a block back and keep the CSV refused. A cure needs such a provider to sign its annex ahead of its ledger.

No cure in the wallet alone exists. A provider that lacks the block and one whose ledger only trails sign the same statement, and only the second can answer. A wallet that visits neither leaves the second unheard,
though it may be the only honest one, and a wallet that visits later only moves the crowd.

One fix is left, and was not built: the provider signs how far its full node is, beside its ledger's block. That changes every statement on the wire, for a fault that costs providers load and makes no figure wrong.
