# kill-in-passphrase-change-deletes-put-back-copy: a copy that is put back after a kill in a change of passphrase is deleted

- **State:** open
- **Test:** `tests/open-bugs/tokens/kill-in-passphrase-change-deletes-put-back-copy.py`
- **Found by:** a tester who tried to break a fix

The node was killed between the new segment and the marker's rename, and the owner then moved an earlier copy back. Only the new passphrase opened, and the copy's files were deleted.

**Cause.** They look like what the crash left, and `wallet-rewriting` is still there.
