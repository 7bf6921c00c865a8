# provider-check-passes-old-litecoin: `provider check` passes a full node that lacks consensus rules

- **State:** fixed
- **Test:** `crates/provider/src/check/mod.rs::a_full_node_fails_unless_it_has_its_chains_consensus_rules`
- **Found by:** a model that read Litecoin's release notes

The check passed any release from 0.21.1 on. Honest providers on such a release would follow a block that the network rejects.

**Cause.** Litecoin Core's notes for 0.21.5.6 and 0.21.5.7 add soft forks on the main chain, at heights 3,154,440 and 3,172,640. The notes for 0.21.5.8 add none.

**Fix.** On Litecoin's main chain the check fails a release below 0.21.5.7. Release 0.21.2.1 gives its version as 210201, so that is 210507. No newer release was run.
