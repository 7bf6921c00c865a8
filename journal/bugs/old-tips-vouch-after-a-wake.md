# old-tips-vouch-after-a-wake: providers' tips from before a sleep let a stale minority be believed

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/stale_minority.rs::providers_that_owe_their_headers_make_no_majority_with_a_stale_minority`, `crates/protocol/tests/rules/stale_minority.rs::a_late_provider_that_owes_its_header_does_not_vouch_for_its_tip_from_before_the_sleep`
- **Found by:** a model that read the code; it has not been shown on real nodes

A node slept at block 6. At its wake one provider was frozen at 5, and three monitors said so. The other thirteen signed block 20, and their headers did not come. After 20 s the node read `synced` at 6.

**The cause.** A node keeps each provider's last tip with a known header, also through a sleep. The [rule on stale minorities](stale-minority-is-believed.md) counted the thirteen as heard and at block 6, and so saw no minority.
One such provider was enough if its statement was relayed after the round, since it then counted as current at its old tip.

**The fix.** A provider that owes a header is no part of that majority, and vouches for nothing until the node follows the chain again.
