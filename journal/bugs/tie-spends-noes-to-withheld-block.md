# tie-spends-noes-to-withheld-block: withheld blocks spend the noes to their parent

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::blocks_that_have_not_won_spend_no_no_of_a_ties_losers`, `crates/protocol/tests/rules/rivals.rs::nor_do_they_spend_the_noes_of_providers_that_were_a_block_behind`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

Three providers signed a block, and two its sibling. Two of the three then signed three invalid blocks on it, and withheld them. Once the losers were out of reach, the node confirmed those blocks.

**Cause.** The losers can name only the first block that they lack. It had won, and the invalid blocks gave it a lead of 3, which spent their noes.

**A first fix** counted only blocks that had won towards that lead, against a fork. It left the case with no tie, and caused [a stall](later-no-keeps-tie-losers-no.md).

**Fixed** by [certificates and polls](../certificates-and-polls.md). Each block has its own notes, so the losers' statements are noes to the withheld blocks themselves. If they were never heard after those blocks appeared, the case is [K13](K13.md).
