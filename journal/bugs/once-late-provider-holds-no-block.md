# once-late-provider-holds-no-block: a provider that was late once held back no block that it rejected

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_provider_that_was_overruled_still_holds_a_minoritys_block`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

A full node was 4 blocks late once. It later rejected a block that only two of five providers signed, and the node confirmed that block.

**Cause.** The rule that one no holds a minority's block left out dissenters, since their dissents cut. An overruled provider's do not.

**Fix.** It leaves out only discounted dissents. A liar gains nothing, since it could hold such a block by merely lacking it.
