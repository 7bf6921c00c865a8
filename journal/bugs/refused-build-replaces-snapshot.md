# refused-build-replaces-snapshot: a refused `snapshot build` replaces the signed snapshot with the revoked one

- **State:** fixed
- **Test:** `tests/snapshot.rs::gather_takes_mailed_signatures_and_names_whoever_is_missing`
- **Found by:** a model that tested the operators' tools

**Cause.** The files were written before the checks.

**Fix.** They are built under another name, and renamed once the checks have passed.

A model that tried to break this fix found [failed-pin-replaces-snapshot](failed-pin-replaces-snapshot.md).
