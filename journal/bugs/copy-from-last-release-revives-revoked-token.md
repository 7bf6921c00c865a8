# copy-from-last-release-revives-revoked-token: a copy from 0.7.0 that is put over the folder revives a revoked token

- **State:** open
- **Test:** `tests/open-bugs/tokens/copy-from-last-release-revives-revoked-token.py`
- **Found by:** a tester who tried to break a fix

A copy from before the upgrade was put over the folder with `cp -a`, and the wallet had not been written since it was made.

**Cause.** The copy brings no mark, and its wallet's marker has the original's name.

**A fix to try.** Put a digest of the live tokens into the mark's name, or keep `api.revoked-HASH` for good.
