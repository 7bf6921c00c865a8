# replaying-provider-freezes-totals: one provider whose ledger trailed its full node held every returning wallet's base-coin total

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/annexes.rs::a_provider_whose_ledger_has_long_trailed_its_full_node_is_stuck_until_it_signs_a_hash`
- **Found by:** a model that tested the operator's tools

One of three honest providers became an archive, and replayed from the genesis. For as long as that took, a wallet that had been away kept its old total, and a restored one had none.

Such a provider signs its full node's tip without a ledger hash, so nodes took it to keep up, and wallets waited for it without end. Its index goes by its ledger, so it could answer no lookup.
A provider that has signed no ledger hash for 15 s now counts as behind for the wallet's search, which gives it the usual 45 s. It is still asked, and it is searched from its own place once it signs a hash. Its vote in the cross-check is unchanged.

**The cost.** If the only honest provider replays for over a minute, liars can hide a base-coin payment until it has finished, as they can while it is [behind or unheard](../whole-blocks.md). `unheard_providers` counts it.
