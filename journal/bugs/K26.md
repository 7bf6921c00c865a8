# K26: seed 83100284 of `long-lead` confirms an invalid block

- **State:** fixed
- **Test:** `lab/model/tests/model.rs::no_lead_makes_a_minoritys_invalid_branch_shown`, `crates/protocol/tests/rules/votes.rs::providers_that_are_heard_and_cannot_be_asked_keep_their_votes`
- **Found by:** a model that ran fresh seeds of the random families

Three nodes confirmed an invalid block 19 s into the run, which is just after the 15 s that make a provider `behind`. That standing took a provider's vote on the strength of any statement from 4 s on, though an honest one may need 10 s to dissent.
We did not trace the seed further, since no standing takes a vote any more. [Time takes no vote](../votes.md) has the fix for the whole kind, and its cost.

The seed fails on 7457b59 and passes now, under a stricter checker. It is among the seeds that the test plays.
