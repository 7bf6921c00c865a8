# failing-helpers-interrupt-a-slow-one: Liars keep interrupting the only helper that gives whole blocks

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::coin_comes_right_in_the_end_beside_a_provider_that_never_answers`
- **Found by:** a model that put this test of 0.5.0's back; no release had it

A restore beside one slow honest helper took longer than in 0.5.0.

**Cause.** A slow helper gave way to each liar once a minute, and each failure dropped its open calls.

**Fix.** A helper that fails several times in a row rests four times as long each time, up to about an hour. It is still asked when another fails.
