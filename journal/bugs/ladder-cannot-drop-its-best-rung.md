# ladder-cannot-drop-its-best-rung: a ladder that lists less, at higher prices, is refused as a top-up

- **State:** fixed
- **Test:** `tests/market/easing.rs::a_ladder_may_drop_its_small_best_rung_and_raise_the_large_one_across_a_bid`
- **Found by:** a model that tried to break a fix

No release had it. The old ladder stood, and sold 16% under the new price.

**Cause.** Rungs are paired by position, and each new one was credited only with what was left of its partner.

**Fix.** A new rung draws on every replaced rung of its side that takers liked no less, and dropping a rung counts as backing off.
