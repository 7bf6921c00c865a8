# returned-provider-hides-pause: a provider that is first heard after a pause hides it

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/pauses.rs::a_provider_that_was_down_before_a_pause_does_not_hide_it`
- **Found by:** a model that tried to break a fix

One of three providers had been down since the node's start, and returned during a day's pause. The node stayed `synced` on the day-old block.

**Cause.** A clock with no anchor could not [leap](paused-guest-ignores-providers-clocks.md), and so counted as steady. The providers' word from before the pause also outweighed their present clocks.

**Fix.** Such a clock is measured against the others' median. The providers' present clocks can end a block's time, whatever they once said.
