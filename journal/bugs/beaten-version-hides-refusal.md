# beaten-version-hides-refusal: a payment reads `pending` with a version that nobody sends

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_payments.rs::a_payment_shows_its_refused_version_that_was_mined_and_not_the_dearer_one_that_lost`
- **Found by:** the wallet's random tests, on fresh seeds

A payment's first version was mined in place of its bump. A fork removed it, and providers then refused it for its fee. The item read `pending` with the bump's txid and no refusal, and the balance counted neither version.

**Cause.** The bump still ranked as relayed, on providers' word from before the block. So it outranked the refused version, though the wallet neither sent it nor expected it.

**Fix.** A transaction that a block has shut out ranks as held by no mempool, unless a descendant shows otherwise.
