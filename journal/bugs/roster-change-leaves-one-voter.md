# roster-change-leaves-one-voter: after a change of roster one provider gets an invalid block confirmed

- **State:** fixed
- **Test:** `crates/provider/tests/together/roster.rs::no_node_confirms_an_invalid_block_for_having_lost_its_providers_to_a_new_roster`
- **Found by:** a model that tested the core

Statements name a provider by its place. Providers changed over after 2 s, but a synced node waited for up to two minutes, to spread the load. Meanwhile it could not hear those whose places had moved, took them for absent, and left all votes to the rest.

The wait is gone. A node could also have waited unsynced, which would have spared the providers and been no better for its owner. The cost is that the whole fleet visits the providers at once after a change of roster, as after an outage.

The first version of the test passed without the fix: when every provider changed over, the nodes lost all their connections and hurried. The faulty provider in it now ignores the new roster.

The case that first showed it passes, with its trigger and without.
