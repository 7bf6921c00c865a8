# two-liars-prolong-a-hearing: Two liars hold a search for good by holding hearings with each other

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_false_commitment_that_most_providers_sign_holds_no_search`
- **Found by:** a model that read the hearings' code; no release had it

One liar signed a false commitment, and answered steps only while its ally was the rival. The ally then gave up. A search of 100 blocks had no current total after ten minutes. This was shown only in the wallet's tests.

**Cause.** Any step cleared the accused's whole debt, so it never defaulted, and no block was read. Missed rounds could also make the honest rival's turn be skipped.

**Fix.** A step clears only the debt against its own rival, and each helper is the rival in turn.
