# thiefs-roster-outlasts-approved-one: a node goes on with a thief's roster after it has taken the approved one of the same number

- **State:** fixed
- **Test:** `tests/operator/keys.rs::a_running_node_leaves_a_thiefs_roster_for_the_approved_one_of_the_same_number`
- **Found by:** a model that tested the operator's tools

**Cause.** The book replaced the roster, but three places told rosters apart by their numbers alone, so the running one stayed. `roster publish` also refused the approved roster as old.

**Fix.** `Roster::has_places_of` compares the hosts' keys too, and all three use it. Such a change starts a new machine, since peers can't be told of it by a number. A roster under a later delegation is never refused as old.
