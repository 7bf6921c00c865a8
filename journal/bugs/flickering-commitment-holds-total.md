# flickering-commitment-holds-total: One liar holds a total by signing the true commitment for a moment in each hearing

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_true_commitment_that_is_signed_for_a_moment_is_opened`
- **Found by:** a model that tried to break a fix; no release had it

After 661 s and 17 hearings, the total was still old.

**Cause.** The rival agreed with the true commitment, which ended the hearing. By the helper's next opening the liar had signed the false one again.

**Fix.** A commitment with which a rival has agreed is the one that helpers open, whatever its signer says next. One that ends too near the tip for any rival counts as none.
