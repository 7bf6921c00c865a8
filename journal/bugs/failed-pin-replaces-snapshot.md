# failed-pin-replaces-snapshot: a `snapshot build` that could not write its pin replaced the signed snapshot

- **State:** fixed
- **Test:** `tests/snapshot.rs::a_build_that_cannot_write_its_pin_leaves_the_earlier_snapshot`
- **Found by:** a model that tried to break a fix

**Cause.** The snapshot was renamed into place before the network file was written.

**Fix.** Both files are written under passing names, and then renamed. A first fix wrote the network file in place before the snapshot's rename, which brought [an older bug](killed-build-spoils-last-release.md) back.
