# last-release-cannot-cancel-at-new-provider: a new provider refuses a 0.7.0 wallet's cancellation of a payment that has a child

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/provider.rs::a_node_of_release_0_7_0_is_told_to_upgrade`
- **Found by:** a model that tried to break a fix

No release had it. The `cancel` exited 0, the provider refused it as evicting another copy's payment, and the payment was mined.

**Cause.** Providers now guard the outputs of the transactions that a replacement names, and 0.7.0 names no descendants. The wire's version was still 8, so the old node was not told to upgrade.

**Fix.** The wire's version is 9. An old node says `upgrade`, and makes no payment that it would then have to cancel.
