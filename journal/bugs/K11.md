# K11: an invalid block is confirmed on a tie of backers, at a lead of 3, or past a barred majority

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/votes.rs::a_tie_of_backers_and_dissenters_is_a_conflict`, `crates/protocol/tests/rules/votes.rs::dissenters_that_are_most_of_those_in_reach_are_not_overruled`, `crates/protocol/tests/rules/votes.rs::backers_that_outnumber_the_honest_get_no_invalid_block_shown`
- **Found by:** a model that read the project's journal and docs

The promise excused an invalid block in three cases. Two parts are fixed: a tie now refuses, and dissenters that are half of the voters in reach hold any lead, however many providers are gone.
The checker has lost both excuses. [Time takes no vote](../votes.md) has the rules. Two cases remain, and a node that sees only headers and token data can mend neither.

**The backers outnumber the honest providers in reach, and the branch leads by 3.** In one world, two honest providers sign a valid branch, and a liar dissents from it. In the other, two liars sign a branch with an invalid script, and an honest provider dissents.
The headers, bundles and statements can be the same. If the node refused in the second, one liar would stop every node in the first, which the brief forbids. Below a lead of 3 the node does refuse.

**The dissenters' chain gains under a twentieth of the work over 100 blocks.** In one world, 13 liars dissent from the only chain that miners build. In the other, 13 honest providers reject a branch that has nearly all the hash power.
The bytes are again the same, and the brief requires that one honest provider be enough in the first. A node could wait longer than 100 blocks, but not for ever.

The last test named above is the expected failure.

## Why evidence does not close the first case

An [independent reading](../changed-checks.md) proposed that backers show a disputed block's witnesses and spent outputs, and that a dissenter prove a double spend. A liar then does one of two things, for the same work.

- **It double-spends.** Every script is then valid and every spent output real, so the backers' evidence is whole. Only a dissenter can show the fault.
- **It also withholds the block.** A bundle has only the txid of a plain transaction, so nodes can replay a block that no honest full node has seen. The honest provider dissents after 10 s, and has nothing to prove.

In one world that has happened. In the other the block is valid and public, and one liar says that it can't get it. The node has the same bytes, and can settle it only by fetching the whole block and handing it to the dissenter.
If the dissenter then signs the block, it can't be blamed, because an honest provider from which a valid block was withheld does just the same. If it lost its say for that, the backers would first withhold a valid block.
So the liar does it again at every block, and every node downloads the whole base chain from then on. The brief rules that out twice: users never download the whole chain, and one lying provider must not make every node revalidate again and again.

No delay helps either, as [K13](K13.md#why-the-node-does-not-stay-behind) shows for silent providers: both cases begin at a lead of 3, where the brief's 2 blocks are used up.

**The one fix that is left** is for a block that is published, with a fault that the dissenter could prove in a few kilobytes. That would help when most providers run a faulty full node, and not against liars. It was not built, for two reasons.
A full node gives only a word for its verdict and has no index of spends, so a provider would need a validator and an index of its own. And the node would need a script interpreter that agrees with the base chain's in every case, or one liar could keep it off the valid chain for good.
