# copy-from-last-release-revives-revoked-token: a copy from 0.7.0 that is put over the folder revives a revoked token

- **State:** fixed
- **Test:** `tests/market/revoking.rs::a_copy_that_has_no_mark_revives_no_token`
- **Found by:** a tester who tried to break a fix

A copy from before the upgrade was put over the folder with `cp -a`, and the wallet had not been written since it was made.

**Cause.** The copy brings no mark, and its wallet's marker has the original's name.

**Fix.** Every revocation leaves the empty file `api.revoked-HASH`, which is kept for good. The owner's token had the same fault. So `api.current-HASH` names it, and becomes such a file once the node finds another token.

A digest of the live tokens in the mark's name was not chosen: a crash between the two writes would end every token, and so would a token that the owner puts in place while the node is stopped.

**Cost.** One empty file for each ended token. An `api.token` that has once been replaced can't be used again in that folder.
