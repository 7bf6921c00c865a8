# lone-fast-provider-ages-new-block: a lone provider with a fast clock unsyncs a node whose own is right

- **State:** open
- **Test:** `crates/protocol/tests/rules/pauses.rs::a_fast_provider_that_is_left_alone_does_not_age_a_block_that_the_node_saw_arrive`, `crates/protocol/tests/rules/pauses.rs::nor_does_it_age_any_block_once_most_of_the_roster_have_shown_it_to_be_fast`, `crates/protocol/tests/rules/pauses.rs::a_node_that_starts_beside_only_a_fast_provider_is_synced`, `crates/protocol/tests/rules/age.rs::providers_whose_clocks_are_fast_do_not_make_a_new_tip_old`
- **Found by:** a model that tried to break a fix

Two of three providers went down, and the third's clock was an hour fast. A block that was a minute old read `chain_quiet` until the next.

**Cause.** The current providers' clocks age a block, so that they [show a pause](returned-provider-hides-pause.md).

Release 0.6.0 noted each provider's lead at a block's arrival, and deducted it. That left only a node that had had no chance to measure the lead, and the next block ended the wait.

**The bug is wider now.** [The table of leads is gone](../clock.md), so a node is unsynced for as long as every provider that it hears is about 14 minutes fast. All four tests are expected failures. Any right clock ends the wait for a block that the node saw arrive.

At a start no fix is known. In one world the block is new and the provider is an hour fast. In the other the provider is frozen with a right clock, the block is an hour old, and the laptop is [an hour slow](N6.md). The node has the same bytes, so it refuses.

**Verdict.** A second reader upheld that for a node that has heard no other clock. It does not cover the widening. In the first two tests the node has heard right clocks beside the fast one, so its bytes differ, and release 0.6.0 passed them.
That part is a cost of the simpler rule, and the bug stays open. It is only ever a refusal.
