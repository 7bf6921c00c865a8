# signer-misstates-total-beside-own-offer: a lying node makes the signer show a loss of 0.01 coin for one of 4.01

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::the_signer_does_not_take_the_wallets_own_offer_for_a_strangers`
- **Found by:** a model that tested the wallet

A node parked 4 coins on an offer's output, and later added that signed offer to a payment with no key origin.

**Cause.** The signer took any signed input without an origin for a stranger's. It counted the offer's payout as a gain, and left out what the offer spent.

**Fix.** The signer compares each such input with all the keys of its rings, and refuses a match. It also refuses another's input whose payout goes to this wallet, which covers keys past the rings.

**Cost.** Reviewing a purchase derives 2,500 keys.
