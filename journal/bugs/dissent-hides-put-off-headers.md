# dissent-hides-put-off-headers: a dissent keeps a node with a slow clock `synced` 7 blocks behind an honest provider

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/pauses.rs::a_dissent_from_an_earlier_block_does_not_hide_such_headers`
- **Found by:** a model that tried to break a fix

The node put off all but the first of the honest provider's new headers. Frozen providers dissented from that one.

**Cause.** [Headers that are put off](dead-providers-clocks-shut-out-honest-one.md) counted only on an undisputed branch, and the rule for disputed branches never saw them.

**Fix.** They count whatever the dissents.
