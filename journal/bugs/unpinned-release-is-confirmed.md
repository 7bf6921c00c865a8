# unpinned-release-is-confirmed: a node confirms a false release once no release is pinned

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::tables_that_have_absorbed_an_unsigned_release_are_not_kept`
- **Found by:** a model that tested the operator's tools

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node was in `conflict` over a false release. With the earlier network file, which pinned none, it confirmed that release's entries at once.

**Cause.** With no pin, a start took any release in the folder and checked nothing.

**Fix.** With no pin, a node builds on no release's file, and discards tables that have absorbed one. It replays from its own older snapshot or from the genesis, even if the release was true.
Tables of 5b2e521 don't say where they began, so they stay unless the folder shows that it has had a release.
