# upgrade-erases-token-amounts: a revocation erases token amounts on a node that never used that release

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/revoked.rs::a_revocation_erases_no_amounts_that_the_new_ledger_bears_out`, `crates/wallet/tests/trading/revoked.rs::nor_those_of_tokens_that_are_gone_if_the_release_was_pinned_and_never_used`
- **Found by:** a model that tested the operator's tools

A network had revoked a release before a trader joined. After the upgrade from 0.5.0, every token amount in the history was unknown. The balance was right.

**Cause.** [An earlier fix](revoked-release-stays-in-history.md) dropped for good all amounts that might rest on a revoked release. Those of 0.5.0 name none, and so went at any revocation.

**Fix.** Every amount stays in the history: as `tokens` if the new ledger proves it, and otherwise as `claimed_tokens`. A first fix compared the old amounts with the entries and saved some anew. It lost those of tokens that were gone, and is deleted.

**What remains.** A wallet notes the pinned release even if its node has replayed from the genesis, so amounts that were true can become claims.
The node could tell the wallet which releases its ledger really descends from, whenever that changes. That is untried.
