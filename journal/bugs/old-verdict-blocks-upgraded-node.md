# old-verdict-blocks-upgraded-node: a wrong verdict of release 5b2e521 stops every start

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/audits.rs::the_verdict_of_a_release_that_knew_no_undo_steps_stops_no_node`
- **Found by:** a model that tested the operators' tools

Release 5b2e521 knew no undo steps, so it called a true snapshot with some false. The upgraded node believed the file and never started.

A verdict whose pin is that of the same snapshot without its steps now counts as a pass, since the replay gave the same ledger.

The case that first showed it passes, with its trigger and without.
