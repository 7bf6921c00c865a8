# late-commitment-doubles-liars-time: One liar adds its hearing's time to its time without a commitment

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_liar_that_commits_late_and_draws_out_its_hearing_holds_no_restore`
- **Found by:** a model that tried to break a fix; no release had it

A liar trickled answers for 340 s with no commitment, then signed a false one and drew out each step. The total came after 654 s.

**Cause.** The two allowances, of 360 s and of about 310 s, came to more than ten minutes.

**Fix.** The first is 240 s.
