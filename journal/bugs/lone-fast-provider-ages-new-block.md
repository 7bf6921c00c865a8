# lone-fast-provider-ages-new-block: a lone provider with a fast clock unsyncs a node whose own is right

- **State:** open
- **Test:** `crates/protocol/tests/rules/pauses.rs::a_fast_provider_that_is_left_alone_does_not_age_a_block_that_the_node_saw_arrive`, `crates/protocol/tests/rules/pauses.rs::nor_does_it_age_any_block_once_most_of_the_roster_have_shown_it_to_be_fast`, `crates/protocol/tests/rules/pauses.rs::a_node_that_starts_beside_only_a_fast_provider_is_synced`
- **Found by:** a model that tried to break a fix

Two of three providers went down, and the third's clock was an hour fast. A block that was a minute old read `chain_quiet` until the next.

**Cause.** The current providers' clocks age a block, so that they [show a pause](returned-provider-hides-pause.md). The node deducted only the lead of the earliest clock at the block's arrival, also after that provider had gone.

**Fixed.** The node notes each provider's lead, and deducts the least among those that are current now. It measures a lead when a block arrives, and whenever most of the roster have been heard since that clock was anchored.
To correct each clock by its own lead would let one that is put right during a pause hide that pause. A second reader found that a lead must also shrink when its clock is set back.

**What remains** is a node that has had no chance to measure the lead for its block, as when it starts beside only that provider. The third test is its expected failure, and the next block ends the wait.
In one world the block is new and the provider is an hour fast. In the other the provider is frozen with a right clock, the block is an hour old, and the laptop is [an hour slow](N6.md). The node has the same bytes, so it refuses.
