# tie-spends-noes-to-withheld-block: withheld blocks spend the noes to their parent

- **State:** open
- **Test:** `crates/protocol/tests/rules/rivals.rs::blocks_that_have_not_won_spend_no_no_of_a_ties_losers`, `crates/protocol/tests/rules/rivals.rs::nor_do_they_spend_the_noes_of_providers_that_were_a_block_behind`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

Three providers signed a block, and two its sibling. Two of the three then signed three invalid blocks on it, and withheld them. Once the losers were out of reach, the node confirmed those blocks.

**Cause.** The losers can name only the first block that they lack. It had won, and the invalid blocks gave it a lead of 3, which spent their noes.

**Fixed.** Against a fork, and while another provider's no to a later block stands, only blocks that the node has shown or most of the roster have reached count towards that lead.

**Cost.** In such a dispute, a provider that has died on a losing block [counts against the branch](dead-providers-no-holds-node.md) until three blocks have won above it.

**What remains** is the same with no tie, where the two are merely a block behind. The second test is its expected failure.
The same rule could cover that, and would add stalls where two providers die a block apart. It is left to try.
The bug also remains where nobody else is heard to oppose the invalid blocks. To count the losers' noes there [stalled nodes](tie-loser-stalls-node.md) after ordinary faults, which give the same bytes.
