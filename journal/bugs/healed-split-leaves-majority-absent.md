# healed-split-leaves-majority-absent: a single split could still make a node show an invalid block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::providers_that_refused_are_called_again_when_a_backer_returns`, `crates/protocol/tests/rules/splits.rs::providers_whose_visits_have_ended_get_a_last_call_too`, `crates/protocol/tests/rules/splits.rs::an_absence_from_an_overlapping_round_gives_lost_backers_no_vote`
- **Found by:** a model, with random splits in the rule tests; it has not been shown on real nodes

Three of seven providers backed invalid blocks, and relays hid the honest ones' heartbeats. One split left the node with at least as many honest providers as backers, and dials across it hung or were refused.
In 9 of 12,000 drawn splits, the node showed an invalid block in spite of the [witnesses' rule](../votes.md#only-witnesses-outvote-the-absent). There were three causes.

| Cause | Fix |
|---|---|
| The last call went only to providers whose visits still hung. One that had refused or timed out stayed uncalled after the split healed, while the backers became witnesses | The last call goes to every missing provider. That is one more dial to each, in a round that lasts 8.5 s |
| Honest providers had refused twice, and the round waited only for one backer. Its first word after the split ended the round on those old refusals | If a provider answers after its visit has failed, earlier refusals no longer count |
| A round took all that had answered for witnesses, since the missing ones were absent already. But an overlapping round had made them absent, in the same split that hid the backers | Only an absence from before the round opened counts for that |

**What failed.** The first fix made no witness of any provider that was heard after a missing one's visit had failed. It covered six of the nine. But a visit counts from its connection, so a lone honest provider
with a dial of one or two seconds came after the others' refusals in every round, and its node could stay unsynced.

The last call could still meet a second split, which was [a further bug](two-splits-carry-a-block.md).
