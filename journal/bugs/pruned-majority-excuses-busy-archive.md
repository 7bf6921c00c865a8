# pruned-majority-excuses-busy-archive: Beside pruned providers, a busy honest one is excused with no hearing

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::a_busy_provider_beside_pruned_ones_keeps_its_say_against_a_slow_liar`
- **Found by:** a model that tried to break a fix; no release had it

Three providers were pruned, the honest one was busy, and a slow liar hid a deposit. The total was 40,000 for 540,000.

**Cause.** A provider that kept pruned ones waiting was excused, on the guess that a gap would follow. None did while the liar still answered.

**Fix.** Such a provider is not excused. A gap merely stops waiting for it, and a total still does.
