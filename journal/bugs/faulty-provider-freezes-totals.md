# faulty-provider-freezes-totals: one provider whose ledger had stopped on a full disk held every returning wallet's base-coin total

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/annexes.rs::a_provider_whose_ledger_has_long_trailed_its_full_node_is_stuck_until_it_signs_a_hash`
- **Found by:** a model that tested the core and the figures

A provider's disk was full for so long that its ledger stopped. It went on signing its full node's tip, and wallets waited for it until its operator acted.
The cause and the fix are those of [replaying-provider-freezes-totals](replaying-provider-freezes-totals.md).
