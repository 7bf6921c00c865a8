# verify-passes-older-than-installed: after an upgrade, `release verify` passes the release that the installed package revokes

- **State:** fixed
- **Test:** `tests/operator/installed.rs::a_new_package_counts_as_installed_before_its_first_start`
- **Found by:** a model that tested the operators' tools

**Cause.** The command took the data folder's network file, which only a start renews. With a mistyped folder it went on without notices.

**Fix.** It chooses the file as a start does, and refuses a named folder that does not exist.
