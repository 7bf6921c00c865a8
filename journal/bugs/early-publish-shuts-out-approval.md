# early-publish-shuts-out-approval: a roster that is published before its approval never takes it on hosts without root keys

- **State:** fixed
- **Test:** `crates/node/src/services/roster/book.rs::a_delegation_that_comes_before_its_approvals_does_not_shut_them_out`
- **Found by:** a model that tried to break a fix

**Cause.** Such a host kept the first delegation that came with a roster, even one with no signatures.

**Fix.** It keeps only one that has two, and does not give that up for another that it can't check while it still allows the roster.
