# revoked-release-wins-a-dispute: one liar undoes all proven blocks with the signatures of a revoked release

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/disputes.rs::a_liar_undoes_no_shown_block_with_the_signatures_of_a_revoked_release`
- **Found by:** a model that tried to break the disputes

**Cause.** The machine did not know which releases the network file had revoked.

**Fix.** It knows them, and ignores their signatures.
