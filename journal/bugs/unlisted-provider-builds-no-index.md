# unlisted-provider-builds-no-index: a provider that waited for its place built no index

- **State:** fixed
- **Test:** `crates/provider/tests/together/metrics.rs::a_provider_that_waits_for_its_place_builds_its_index_and_keeps_it_up`
- **Found by:** a model that tested the operators' tools

It joined the roster with no index, although `provider check` had said that it would read the blocks by itself.

**Cause.** The index followed the tips that the full node announced to the machine, and only a listed provider's machine dials its full node.

**Fix.** While no machine dials, the provider reads the full node's tip every 2 s.
