# expired-offer-is-listed-after-signer-sent: an offer is listed after its end

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::an_offer_whose_end_has_passed_is_not_listed_though_its_signer_has_sent_the_opening`
- **Found by:** a model that followed up leads

A signer sent an offer's opening, and the PSBTs were submitted after the offer's end. The offer was listed and sold.

**Cause.** A mined opening skipped every check.

**Fix.** The end is checked in both cases.
