# helper-takes-back-whole-block: a helper hid payments past the fifteenth in a block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_helper_cannot_take_back_a_whole_block_that_came_while_the_ledger_had_gone_back`
- **Found by:** a model that had not written the code

A hit counts at most 15 transactions, so for a key that one block pays more often, a helper must send the whole block. If that came while the ledger had gone back below it, its transactions were held as unverified, and the hit was marked as proven.
The helper then failed a call of its own, which dropped those transactions and left the mark. With 15 of 17 payments known, the wallet counted the honest provider as searched, and gave a total that lacked two.

The wallet now ignores a whole block that its ledger lacks, and asks again once the ledger has it. No release had the bug.
