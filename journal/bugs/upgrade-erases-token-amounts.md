# upgrade-erases-token-amounts: a revocation erases token amounts on a node that never used that release

- **State:** open
- **Test:** `crates/wallet/tests/trading/revoked.rs::a_revocation_erases_no_amounts_that_the_new_ledger_bears_out`. `nor_those_of_tokens_that_are_gone_if_the_release_was_pinned_and_never_used` is expected to fail
- **Found by:** a model that tested the operator's tools

A network had revoked a release before a trader joined. After the upgrade from 0.5.0, every token amount in the history was unknown. The balance was right.

**Cause.** [An earlier fix](revoked-release-stays-in-history.md) dropped for good all amounts that might rest on a revoked release. Those of 0.5.0 name none, and so went at any revocation.

**Fix.** The wallet keeps them aside. When its search reaches the tip, it compares them with its entries. If none is contradicted, it saves anew those of 0.5.0, and those of the others that its present tokens prove.

**What remains.** A 0.6.0 wallet notes the pinned release even if its node has replayed from the genesis. If that release is revoked, it loses the amounts of tokens that it has since passed on without any change.
The node could tell the wallet which releases its ledger really descends from, whenever that changes. That is untried.
