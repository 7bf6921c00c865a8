# resumed-quotes-cross-each-other: `offer resume` lists a bid over the wallet's own ask

- **State:** fixed
- **Test:** `tests/market/crossing.rs::quotes_that_are_resumed_together_are_compared_with_each_other`
- **Found by:** a model that tested the market

A stranger took both quotes, and kept 0.05 coin.

**Cause.** Each paused quote was compared only with the active ones.

**Fix.** Every order gives the check one `Relisting`, which has all that the wallet will have listed afterwards.
