# provider-certifies-block-of-dead-fork: a provider's reply names a certified block of the fork that it has left

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/provider.rs::no_status_names_a_certified_block_of_the_fork_that_the_provider_has_left`
- **Found by:** a model that tested 0.7.0

Just after a fork, a provider's status had the new branch's `block` beside a `certified` block of the old one.

**Cause.** A provider's review worked out the certified block, then moved the shown one, and then published both.

**Fix.** Moving the shown block cuts the certified one back to what both branches hold.
