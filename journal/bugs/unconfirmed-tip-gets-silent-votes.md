# unconfirmed-tip-gets-silent-votes: a restarted node confirms the invalid block at which its ledger stood

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/votes.rs::silent_providers_do_not_vote_for_the_block_at_which_the_ledger_stood_at_the_start`
- **Found by:** a model that ran fresh seeds after tightening the checker

In seed 91000017 of `long-lead`, a node restarted with its ledger on an invalid branch that it had replayed and never shown. A provider that is not heard votes for the shown block, and at a start that was just the ledger's tip.
With one honest provider down, that vote gave three backers of seven a majority.

Such a provider now votes only for a block that the node has confirmed since it started. A block that a dissent has cut off stops being confirmed, so it must win the vote again. The seed is among those that the model's tests play.
