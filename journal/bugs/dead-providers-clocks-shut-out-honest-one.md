# dead-providers-clocks-shut-out-honest-one: dead providers' clocks keep a paused guest off its honest provider's chain

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/pauses.rs::dead_providers_clocks_keep_no_paused_guest_off_the_chain`, `crates/protocol/tests/rules/pauses.rs::nor_do_they_if_a_frozen_provider_was_paused_with_it`, `crates/protocol/tests/rules/pauses.rs::headers_that_most_clocks_put_off_are_not_followed_and_end_the_sync_at_a_lead_of_three`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

A virtual machine was paused with both of its clocks, and most providers died meanwhile. Its node then read `synced` 9 blocks behind a live honest provider.

**Cause.** A header is put off if it is 2 hours ahead of the node's clock and of the providers' median. The dead providers' anchors had stood still with the node, and made up that median for good.

**Fix.** The median counts only providers that are heard. Live liars can give the same slow median, so the node also checks a provider's headers that it puts off, and is unsynced while they leave its block over 2 behind.

**The cost.** A provider that mines such a branch with future times holds nodes until the real chain has as much work. To follow the branch on that provider's clock alone would have given up the rule on 2 hours.
