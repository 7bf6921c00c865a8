# verify-release-ignores-newer-roster: the check of a release dials only the network file's providers

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/audits.rs::an_audit_goes_to_the_providers_of_the_newest_roster`
- **Found by:** a model that tested the operators' tools

After a change of roster, `--verify-release` and `--reproduce` never ended. Their second node started in an empty folder, and knew only providers that were gone.

It now starts with the data folder's signed notices.

The case that first showed it passes, with its trigger and without.
