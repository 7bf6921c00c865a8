# roster-change-asks-wrong-provider: during a change of roster a wallet asks one provider and credits another

- **State:** fixed
- **Test:** `crates/provider/tests/together/roster.rs::a_call_reaches_the_provider_that_was_meant_while_a_node_changes_roster`
- **Found by:** a model that tested the operators' tools

After a liar was dropped from the roster, a wallet confirmed 0 coin for 1, for good. Services turned a provider's key into a place by the newest roster, and the machine read that place in its own, older one.
Submissions, the check of a swap's coins and the fetch of a release did the same.

`Handle::roster` now gives the roster in force, and a call that was made under another is dropped.

The case that first showed it passes, with its trigger and without.
