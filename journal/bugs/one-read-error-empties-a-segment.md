# one-read-error-empties-a-segment: one failed read made the bundle log take a sound segment for empty

- **State:** fixed
- **Test:** `crates/store/tests/store/bundle_log.rs::one_failed_read_loses_no_bundle`
- **Found by:** a model that tested the core

A `snapshot build` pinned a release with no undo blocks, because it had found no bundles.

**Cause.** The log remembered the result of its first try at a segment, or at a bundle.

**Fix.** It tries three times, as the store does with its tables.
