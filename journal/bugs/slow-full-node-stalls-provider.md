# slow-full-node-stalls-provider: a provider whose full node takes 1.8 s a call stops for good

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/signing.rs::a_provider_waits_for_its_full_nodes_headers_longer_than_for_a_strangers`
- **Found by:** a model that tested the core

A request for headers takes three calls, which passed the 5 s that any peer gets. The late reply was thrown away, and every later try failed alike.

The full node now gets 32 s, which is more than three calls can take before its link is closed for silence. With no time-out at all, a lost request was never made again, which a test showed.
The provider also reads the tip every 2 s without waiting for its long poll, so that three slow calls in a row no longer pass for silence. The case script passes, with and without its trigger.
