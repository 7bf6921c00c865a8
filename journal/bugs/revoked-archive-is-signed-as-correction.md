# revoked-archive-is-signed-as-correction: An archive with the revoked snapshot verifies as its correction

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::a_package_from_before_a_revocation_is_not_signed_as_the_correction`
- **Found by:** a model that tested the operators' tools

A correction was packed for Linux alone, into a folder that still held the revoked release's archive for Windows. `release sign` signed both.

**Cause.** It goes by names, and an archive's name had only the program's version.

**Fix.** Every package of a correction has the release's whole number in its name, and `release sign` takes no other. Looking into the packages would not have covered the installer.
