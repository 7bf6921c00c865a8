# backup-awaits-signer-for-ended-offer: a watch-only backup waits for the signature of an offer that has ended

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_backup_does_not_wait_for_the_signature_of_an_offer_that_has_ended`
- **Found by:** a model that used the packages as a new user

A backup from before the signing listed the order as waiting, although the offer had been opened and cancelled since.

**Cause.** An offer's order waited for the offer's own signature, which the chain does not show.

**Fix.** It waits only until the offer's output is spent.
