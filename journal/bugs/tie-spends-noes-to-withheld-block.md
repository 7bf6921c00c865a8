# tie-spends-noes-to-withheld-block: withheld blocks spend the noes to their parent

- **State:** open
- **Test:** `crates/protocol/tests/rules/rivals.rs::blocks_that_have_not_won_spend_no_no_of_a_ties_losers`, `crates/protocol/tests/rules/rivals.rs::nor_do_they_spend_the_noes_of_providers_that_were_a_block_behind`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

Three providers signed a block, and two its sibling. Two of the three then signed three invalid blocks on it, and withheld them. Once the losers were out of reach, the node confirmed those blocks.

**Cause.** The losers can name only the first block that they lack. It had won, and the invalid blocks gave it a lead of 3, which spent their noes.

**Fixed.** Against a fork, only blocks that the node has shown or most of the roster have reached count towards that lead.

**Cost.** A provider that dies on a losing block [holds a node](dead-providers-no-holds-node.md) until three blocks have won above it, where one was enough.

**What remains** is the same with no tie, where the two are merely a block behind. The second test is its expected failure.
`no_restart_revives_a_no_that_has_been_outvoted` requires the opposite: a provider lacks a block that wins, it dies, and one backer alone signs the next ones. To count that no would bring back [a stall](restart-revives-outvoted-no.md) that needs only ordinary faults.
