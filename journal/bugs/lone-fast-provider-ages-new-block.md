# lone-fast-provider-ages-new-block: a lone provider with a fast clock unsyncs a node whose own is right

- **State:** fixed in part
- **Test:** `crates/protocol/tests/rules/pauses.rs::a_fast_provider_that_is_left_alone_does_not_age_a_block_that_the_node_saw_arrive`, `crates/protocol/tests/rules/pauses.rs::nor_does_it_age_any_block_once_most_of_the_roster_have_shown_it_to_be_fast`, `crates/protocol/tests/rules/pauses.rs::two_fast_providers_that_are_left_alone_age_no_later_block`
- **Found by:** a model that tried to break a fix

Two of three providers went down, and the third's clock was an hour fast. A block that was a minute old read `chain_quiet`, and so did every later one.

**Cause.** The providers' clocks age a block, so that they [show a pause](returned-provider-hides-pause.md). The node forgot that it had heard right clocks beside this one.

**Fixed.** The node [notes how far a clock is ahead](../clock.md#a-provider-that-is-known-to-be-fast) of both its own and the others', and deducts that while the provider keeps its boot. A pause still shows, since the clock then gains more.

## What remains

A node that hears only fast clocks stays unsynced until it hears a right one, unless it has heard at least as many right ones beside them since it and they started.

In one world the block is new, and the provider is an hour fast. In the other the provider's clock is right, its full node is frozen or trails by an hour, and the laptop is [an hour slow](N6.md). The node has the same bytes, so it refuses.
A block that it sees arrive is no help, since a full node that trails delivers blocks too. Release 0.6.0 was synced in both worlds from the next block on.

`a_node_that_starts_beside_only_a_fast_provider_cannot_tell_it_from_a_frozen_one` and `providers_whose_clocks_are_all_fast_cannot_be_told_from_a_drip_of_old_blocks` play both worlds. A second reader upheld the first.
Two fast clocks beside one right one are [the worlds of another bug](fast-providers-hold-slow-node.md). `provider check` reports such a clock to its operator.
