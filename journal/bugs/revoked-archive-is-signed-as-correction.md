# revoked-archive-is-signed-as-correction: An archive with the revoked snapshot verifies as its correction

- **State:** open
- **Test:** `tests/open-bugs/revoked-archive-is-signed-as-correction.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** R5 and R3.
- **Steps:** Pack a release for Linux and Windows. Revoke its snapshot, and pack the correction into the same folder for Linux alone, as `release.sh --binary` does. That script reuses `target/dist` by default, though the manual asks for an empty folder. Sign, publish, and verify the Windows archive.
- **Got:** "Good: … of release 0.5.0+correction.1.500", for an archive that pins the revoked snapshot. With real packages, `sign` first asks to move the old Debian package away, names no other, and then does the same.
- **How often:** 3 of 3, and once with `release.sh` itself. It passes in an empty folder.
- **Cause:** Archives and the installer have only the program's version in their names, and src/release/sign.rs:86 goes by the name. The known lead of a leftover `-rc1` is a matter of that name's prefix; here the names are equal.
