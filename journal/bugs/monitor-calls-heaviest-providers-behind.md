# monitor-calls-heaviest-providers-behind: a monitor calls the providers on the heaviest chain behind

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_provider_on_the_heaviest_chain_is_not_behind_those_that_only_lack_it`
- **Found by:** a model that tested the core on the real programs

Two providers of four were cut off on a short fork. A monitor reported the other two as behind, each with the command that drops it.

**Cause.** The stuck providers' dissents kept the target on their fork, and a provider's lag was its greatest distance to either side of the dispute.

**Fix.** A signed tip with at least the target's work, which its opponents only lack, has no lag. One that a provider rejects still has, so a provider on an invalid chain is reported as before. No wait gets shorter, since fewer providers are behind.
