# revoked-release-stays-in-history: a revoked release's amounts stay in the wallet for good

- **State:** open
- **Test:** `crates/wallet/tests/trading/revoked.rs::amounts_that_a_revoked_release_gave_go_with_it`, `crates/wallet/tests/trading/revoked.rs::a_transfer_that_was_signed_on_a_revoked_release_vouches_for_no_amount`. `so_do_such_tokens_that_were_all_passed_on` is expected to fail
- **Found by:** a model that tested the operators' tools

After a correction above two payments, one history had a final receipt of 0 for 500 KST, and another 300 KST that never existed.

**Cause.** The wallet saved each replay's amounts, and nothing said which ledger they came from.

**Fix.** The wallet's file records the releases that its node trusts and those that are withdrawn, whenever they change. An amount goes when a release that was trusted at its saving is withdrawn. A transfer that was signed on that ledger no longer vouches for its inputs.
Dropping amounts when the node discards its ledger was turned down, since a crash or a backup would keep them. Dropping all amounts at any revocation would cost the true past of every wallet.

**Cost.** One new kind of wallet record. After a revocation, amounts of that time which no entry confirms are unknown.

**What remains.** Amounts that 0.5.0 saved go only if the ledger contradicts one. It contradicts none if the wallet passed on all of some false tokens, unmixed with true ones. That receipt and payment then stay, as they did in 0.5.0.
Dropping all of 0.5.0's amounts cured that, but [erased true histories](upgrade-erases-token-amounts.md).

| Left to try, from a second reader | Drawback |
|---|---|
| Ask the same proof of 0.5.0's amounts as of later ones | Every trader who has ever sold out would lose those amounts at any revocation. The wrong figure takes a false release that every provider has signed, so it was judged the lesser harm |
| Ask it only in a copy, or in a folder that has noted the revoked release | A folder removes that note once it has heeded the revocation, so this would miss those before the upgrade |
