# words-restore-cancelled-offer-is-sold: a restored wallet's cancelled offer opened again, and was sold

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::a_restored_wallets_cancelled_offer_stays_cancelled_if_a_fork_mines_its_other_opening`
- **Found by:** a model that tested Kestrel

An offer's opening had two versions. A wallet that was restored from its words cancelled the one that was mined. A fork mined the other, which became a new, open offer.

**Cause.** A transaction from the chain was compared only with living transactions that this file had signed.

**Fix.** Versions are recognised by what they spend and pay, whoever signed them and whether or not they can still be mined. A wallet that is locked can't cancel an opening that it had never seen, and says so.
