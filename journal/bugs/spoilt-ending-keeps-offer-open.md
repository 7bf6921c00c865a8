# spoilt-ending-keeps-offer-open: one lying provider keeps every honest one from ending an offer

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/endings.rs::no_copy_of_an_ending_is_valid_that_differs_where_the_signature_does_not_reach`
- **Found by:** a model that tested bad peers

The nearest provider added a scriptSig to a seller's ending and gave that to the others first. They kept it, and refused the true one. The offer sold 31 blocks after its end.

**Cause.** A taproot signature does not cover the scriptSig, and a provider keeps only an output's first ending.

**Fix.** An ending has no scriptSig, and its one signature must cover the whole transaction. So only the owner can make another. A provider drops a spoilt ending from its journal as it starts, and accepts another signature of the one that it holds.
