# dead-signer-goes-unnoticed: a provider went on without its signers, and a call that panicked never ended

- **State:** fixed
- **Test:** `crates/provider/tests/together/datagrams.rs::a_provider_stops_when_a_signers_thread_dies`
- **Found by:** a model that reviewed the code

A signer's thread had no guard, and a dead one looked the idlest, so the provider could answer no datagram. The drivers of the search, the relay, submissions and the market's switchboard dropped a call that had panicked, though their logic needs an end of each.
Now a signer's death stops the node, and those drivers share one set of calls that reports a panic as a failure. No trigger of such a panic is known.
