# revoked-release-stays-in-history: a revoked release's amounts stay in the wallet for good

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/revoked.rs::amounts_that_a_revoked_release_gave_go_with_it`, `crates/wallet/tests/trading/revoked.rs::a_transfer_that_was_signed_on_a_revoked_release_vouches_for_no_amount`, `crates/wallet/tests/trading/revoked.rs::so_do_such_tokens_that_were_all_passed_on`
- **Found by:** a model that tested the operators' tools

After a correction above two payments, one history had a final receipt of 0 for 500 KST, and another 300 KST that never existed.

**Cause.** The wallet saved each replay's amounts, and nothing said which ledger they came from.

**Fix.** The wallet's file records the releases that its node trusts and those that are withdrawn, whenever they change. An amount goes when a release that was trusted at its saving is withdrawn. A transfer that was signed on that ledger no longer vouches for its inputs.
Dropping amounts when the node discards its ledger was turned down, since a crash or a backup would keep them. Dropping all amounts at any revocation would cost the true past of every wallet.

**Second fix.** Amounts that 0.5.0 saved went only if the ledger contradicted one, and it contradicts none if the wallet passed on all of some false tokens. Now they need the same proof as a restore's.
Those without it are given as `claimed_tokens`, so [no true history is erased](upgrade-erases-token-amounts.md).

**Cost.** One kind of wallet record. At any revocation, an unproved amount of 0.5.0 becomes a claim. So does [one that 0.6.0 saved anew](resaved-amounts-outlive-revocation.md).
