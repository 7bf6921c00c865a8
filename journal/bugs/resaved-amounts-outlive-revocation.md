# resaved-amounts-outlive-revocation: amounts that 0.6.0 saved anew after a revocation stay believed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/revoked.rs::amounts_that_the_last_release_saved_anew_after_a_revocation_are_only_claims`, `crates/wallet/tests/trading/revoked.rs::a_replay_proves_again_what_a_revocation_had_made_a_claim`
- **Found by:** a model that reviewed a fix

After a revocation, 0.6.0 saved an old amount again unless the new ledger contradicted it. Its record looks like a replay's, so the upgraded wallet gave such an amount as proved.

**Fix.** Saving a withdrawn ledger's amounts again changes nothing. A replay now says that it is one, in a record of its own.

**Cost.** An amount that 0.6.0 did replay after a revocation, with the same result, needs the same proof as a restore's.
