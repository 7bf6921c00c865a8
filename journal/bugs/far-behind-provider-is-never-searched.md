# far-behind-provider-is-never-searched: a provider that is days behind is never searched, and a restore's total is wrong

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/annexes.rs::a_provider_that_is_too_far_behind_to_be_placed_is_stuck`, `crates/wallet/tests/trading/figures/laggards.rs::a_restore_searches_a_stuck_provider_that_is_over_two_eras_behind`
- **Found by:** a model that tested the core

Two providers hid a deposit, and the honest one had frozen 4,500 blocks below the tip. A restore gave a total of 0.

**Cause.** A tip below the headers in memory has no fork height, so the table called the provider stuck at block 0. It then counted as having nothing more to show.

**Fix.** The table gives the height that the provider signs, as an upper bound. The search checks each listing against the headers on disk, and bisects to the fork if the provider's tip is dead too. See [Stuck providers](../stuck-providers.md).
