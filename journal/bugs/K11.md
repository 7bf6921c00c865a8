# K11: an invalid block is confirmed on a tie of backers, at a lead of 3, or past a barred majority

- **State:** open
- **Test:** `crates/protocol/tests/rules/votes.rs::a_tie_of_backers_and_dissenters_is_a_conflict`, `crates/protocol/tests/rules/votes.rs::dissenters_that_are_most_of_those_in_reach_are_not_overruled`, `crates/protocol/tests/rules/votes.rs::backers_that_outnumber_the_honest_get_no_invalid_block_shown`
- **Found by:** a model that read the project's journal and docs

The promise excused an invalid block in three cases. Two parts are fixed: a tie now refuses, and dissenters that are half of the voters in reach hold any lead, however many providers are gone.
The checker has lost both excuses. [Time takes no vote](../votes.md) has the rules. Two cases remain, and a node that sees only headers and token data can mend neither.

**The backers outnumber the honest providers in reach, and the branch leads by 3.** In one world, two honest providers sign a valid branch, and a liar dissents from it. In the other, two liars sign a branch with an invalid script, and an honest provider dissents.
The headers, bundles and statements can be the same. If the node refused in the second, one liar would stop every node in the first, which the brief forbids. Below a lead of 3 the node does refuse.

**The dissenters' chain gains under a twentieth of the work over 100 blocks.** In one world, 13 liars dissent from the only chain that miners build. In the other, 13 honest providers reject a branch that has nearly all the hash power.
The bytes are again the same, and the brief requires that one honest provider be enough in the first. A node could wait longer than 100 blocks, but not for ever.

The last test named above is the expected failure.

An [independent reading](../changed-checks.md) found that the argument does not cover all of it: backers could supply the witnesses and spent outputs, so that a node checks a disputed block's scripts itself. That has not been tried.
