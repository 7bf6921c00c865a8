# flipping-dissent-swells-wallet: one provider takes a node back a block thousands of times a minute

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::a_dissent_that_flips_counts_against_its_signer_each_time`, `a_relay_cannot_make_one_retracted_dissent_count_twice`
- **Found by:** a model that tested with lying providers

One provider of four rejected a certified block and backed it by turns. The node followed each turn, the wallet's files grew by 19 MB in a minute, and a bot's cursor expired.

**Cause.** A retracted dissent counted as false once for each block, so the same dissent had the brake again each time.

**Fix.** A retracted dissent that the provider's latest statement names again is open anew, and its earlier retractions still count. The provider loses the brake after two rejections or three lacks, as it does over several blocks.
Evidence from peers can't add a count, since only the provider's latest word reopens an entry. The case now shows 3 steps back in place of 6,000.
