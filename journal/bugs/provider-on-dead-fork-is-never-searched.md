# provider-on-dead-fork-is-never-searched: a provider that froze on a losing block is never searched, and the total is wrong

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/laggards.rs::a_provider_on_a_dead_fork_is_searched_up_to_the_fork`, `crates/wallet/tests/trading/figures/laggards.rs::a_restore_waits_for_a_stuck_provider_while_it_keeps_answering`
- **Found by:** a model that tested the core

Two providers hid a deposit. The honest one had that block, but its full node froze on a later one that lost a race. The wallet gave a total of 0.

**Cause.** Lookups asked up to the node's tip, so the listing ended at the provider's dead tip and was dropped whole. Within 16 blocks of the tip, the wallet asked only for an addendum for the tip, which that provider can't give.
A provider that had lapsed was also not awaited at all, so a restore could give its total before that provider had answered. The first fix gave it 45 s for a whole lookup with its proofs, which a slow one could miss.

**Fix.** Lookups and filters end at the last block that a stuck provider shares with the node. Figures wait for its blocks from when the wallet needs them, and each answer gives it 45 s more. [Stuck providers](../stuck-providers.md) has the options.

**Cost.** A stuck provider that is heard and signs filters can hold a restore for 45 s in silence, or for four minutes if it keeps answering. It has no current commitment, so the total [can then come without it](hidden-deposit-total-has-no-caveat.md).
