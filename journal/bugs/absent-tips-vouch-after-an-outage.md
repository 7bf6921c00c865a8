# absent-tips-vouch-after-an-outage: tips from before a short outage let a stale minority be believed

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::providers_that_missed_the_round_after_an_outage_make_no_majority_with_a_stale_minority`
- **Found by:** a model that read the code; it has not been shown on real nodes

A node at block 6 lost its line for 20 s, and then reached only a provider that was frozen at 5. The other thirteen missed the tip round, and the node read `synced` at 6.

**The cause.** A provider counts as heard for 45 s, and only a sleep ends that early. So the thirteen still made a majority near the target, which turned the [rule on stale minorities](stale-minority-is-believed.md) off.
The node then counted as following the chain, so the rule stayed off. [The fix for a wake](old-tips-vouch-after-a-wake.md) had missed this, and had mended only one of two copies of that count. The other decides whether the monitors' word counts.

**The fix.** There is one count, which leaves out the providers that are absent or owe a header.
