# new-program-asks-for-its-own-release: A trader who has replaced only the program is told to upgrade to the same release

- **State:** open
- **Test:** `tests/open-bugs/new-program-asks-for-its-own-release.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** R2 and R7, with the changelog's "Traders may then replace only the program".
- **Steps:** Sign a network of 0.4.0 as docs/launching.md says. A trader replaces only the program, and gets the signatures from a provider. The maintainer publishes the notice of that release, 0.5.0+600.
- **Got:** The node runs 0.5.0 on that signed snapshot, and says "release 0.5.0+600 is out, and this node has 0.5.0", also after a restart. `release version` says 0.5.0.
- **How often:** 3 of 3, and once from each of the three earlier releases. It passes if the trader names the signed network file.
- **Cause:** crates/node/src/services/roster/mod.rs:60 and src/release/mod.rs:53 take the number from the folder's network file, without the signatures in `signed-PIN`.
