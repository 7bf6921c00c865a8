# long-catch-up-slows-providers-headers: each probe in a long catch-up lengthened the pause before an honest provider's headers

- **State:** fixed
- **Test:** `crates/protocol/src/sync/presync.rs::only_a_rival_branch_lengthens_its_providers_pause`
- **Found by:** a model that read the core. It was not shown on a real node

**Cause.** Each batch that was [weighed](../presync.md) added 0.5 s to its provider's pause, and nothing reset that. A long catch-up probes each provider hundreds of times, and the node then asked it for no header for minutes.

**Fix.** The pause starts afresh when a batch shows that the provider's branch is the target's.
