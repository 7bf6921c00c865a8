# lagging-provider-misses-false-proof: given a broken proof system, an honest provider that lagged by 3 blocks did not stop a false ledger

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/swarm/runs.rs::only_the_blocks_after_an_interim_run_and_the_newest_sixteen_come_as_bundles`
- **Found by:** a model that read the change to interim runs; it is in no release, and has not been shown on real nodes

In a rule test, a node took a false proof of the block 2 under the tip, and thirteen providers backed it. The honest one was heard, and stood one block below the false one.
The node showed the false ledger, and went back once that provider had the block.

**Cause.** A provider need agree with proven blocks only up to the one that it signs. Release 0.4.0 takes no proof of the newest 16 blocks, so every honest provider had to lag by 17.
With [interim runs](../interim-runs.md), a long catch-up took proofs up to 2 under the tip. A forger that withholds three blocks of its own can cause such a lag.

**Fix.** A node still fetches the newest run, but replays none of the newest 16 blocks from it. [That costs bytes](../interim-runs.md#the-newest-16-blocks-come-as-bundles-again).

**What remains,** as in 0.4.0. An honest provider that lags by 17 or more disputes a false block only once it has replayed it.
