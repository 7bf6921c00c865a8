# build-copies-false-entries-after-upgrade: `snapshot build` copied a refuted release from a folder of release 7457b59

- **State:** fixed
- **Test:** `tests/snapshot.rs::build_refuses_a_ledger_that_names_no_origin_unless_there_has_been_no_release`
- **Found by:** a model that tested the operator's tools

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node of release 7457b59 had merged a false release into its own tables. After an upgrade, `snapshot build` gave those entries a new pin, although the folder held the verdict.

The [refusal](build-copies-a-refuted-release.md) compared the ledger's origin with the refuted pin, and those tables name no origin. The build now refuses such a ledger
if the folder has a false verdict for any release, unless a start has discarded the ledger since.
