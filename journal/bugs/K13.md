# K13: a provider that is far behind has no vote against an invalid block

- **State:** open
- **Test:** `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes`, `crates/protocol/tests/rules/votes.rs::an_honest_provider_that_signs_nothing_keeps_an_invalid_block_from_being_shown`
- **Found by:** a model that read the project's journal and docs

The promise said that an honest provider has no vote while it is far behind, misses a deadline or signs nothing. A provider that is `behind` now keeps its vote, and one that missed a deadline is asked again about each block. [Time takes no vote](../votes.md) has the rules.

What remains is a provider that signs nothing within the round, because its full node is down or it lacks the headers up to that node's tip. In one world, two honest providers are in that state while a liar signs an invalid block.
In the other, two liars say nothing while the one honest provider signs a valid block. The node gets the same bytes, and the brief requires it to show the block in the second. Neither silent provider has judged the block, so there is no dissent to lose.
A provider whose headers are merely slow is no different, since a liar can claim that for ever.

The second test named above is the expected failure.

An [independent reading](../changed-checks.md) found that the argument does not cover all of it: backers could supply what a node needs to check a disputed block's scripts. That has not been tried.
