# build-copies-a-refuted-release: `snapshot build` pinned the entries of a false release anew

- **State:** fixed
- **Test:** `tests/snapshot.rs::build_refuses_a_ledger_whose_release_is_revoked_or_was_found_false`
- **Found by:** a model that tested the core

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A provider replayed the history, found its release false and stopped. `snapshot build` on its folder then succeeded, and gave the same false entries a new pin, for which no verdict existed.

The build copied only the ledger's files, and never read the verdicts. It now refuses a ledger whose origin is a release with a false verdict in that folder, or is known to match one.

It still builds on a ledger whose release no replay has judged. `snapshot verify --reproduce` checks the result.
