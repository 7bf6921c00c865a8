# earlier-file-strips-approval-from-roster: hosts without root keys drop the delegation that others need

- **State:** fixed
- **Test:** `crates/node/src/services/roster/book.rs::a_host_without_the_roots_keeps_a_delegation_for_those_that_have_them_and_trusts_none`, `a_made_up_delegation_keeps_no_sound_roster_from_a_node`
- **Found by:** a model that tested the operator's tools

Providers with the earlier file followed an approved roster, but a trader with the new file could not take it from them. When they installed the new file, they went back to the roster before.

**Cause.** The book discarded a delegation that it could not check.

**Fix.** It keeps the one that comes with a roster, if that names the key that it knows and allows the roster, and trusts nothing in it. Anyone can make up such a delegation, so one without approvals no longer makes a node refuse a roster that is sound without it.

A hostile relay that reaches such a host first can still give it a made-up delegation in place of the true one. Nodes with the new file then need a source that has the true one, as they did before.

The case's script fixes the roster's number at 2 after `keys init`. [Its adapted copy](../attempts/earlier-file-strips-approval-from-roster.patch) fails on 0.7.0 and passes now.
