# false-openings-spend-honest-allowance: an honest provider paid for a liar's junk

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::false_openings_cost_only_their_senders_who_are_then_not_asked`
- **Found by:** a model that tested the release, with a lying provider of its own

An opening was charged before it was checked, to the signers of the root that had first needed its table. Now only one that verifies is, and a false one counts against its sender, even if it comes late.
The same holds for false proofs, headers and objects. The case passes.

The test first had three liars, and passed even when a planted fault charged false openings to the root's signers. With seven, an equal share of the junk is more than an allowance, which the test asserts. It now fails with that fault.
