# catch-up-drops-heard-dissents: a long catch-up ignored the dissents that it had heard

- **State:** open
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_dissent_that_is_heard_early_in_a_long_catch_up_stands`, `crates/protocol/tests/rules/rivals.rs::so_does_one_whose_provider_is_lost_before_it_gives_a_few_headers`
- **Found by:** a model that tested the core, on real processes

A node that was 12,000 blocks behind heard two of three providers reject a block. It slept, woke beside the backer alone, and confirmed that block.

**Cause.** A dissent counted only once the node had the header of some tip of its signer, which took most of the catch-up.

**Fixed.** A dissent from a block over 2,000 above the ledger is a no at once.

**What remains** is a nearer dissent, whose provider is lost between its first answer and its first headers. The second test is its expected failure.
A liar that never proves a tip is not barred or discounted, so to count all its dissents would let half of the roster stop a node for good. A second reader saw that the bar no longer needs a tip. To bar and discount without one is left to try.
