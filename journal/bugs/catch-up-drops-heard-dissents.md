# catch-up-drops-heard-dissents: a long catch-up ignored the dissents that it had heard

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_dissent_that_is_heard_early_in_a_long_catch_up_stands`, `crates/protocol/tests/rules/rivals.rs::so_does_one_whose_provider_is_lost_before_it_gives_a_few_headers`
- **Found by:** a model that tested the core, on real processes

A node that was 12,000 blocks behind heard two of three providers reject a block. It slept, woke beside the backer alone, and confirmed that block.

**Cause.** A dissent counted only once the node had the header of some tip of its signer, which took most of the catch-up.

**A first fix** counted only dissents from blocks over 2,000 above the ledger.

**Fixed** by [certificates and polls](../certificates-and-polls.md). A dissent is noted with no header. A liar that proves no tip is discounted like any other, and [is barred after 100 new blocks](unproven-tip-never-expires.md).
