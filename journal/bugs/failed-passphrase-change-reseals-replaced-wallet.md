# failed-passphrase-change-reseals-replaced-wallet: a change of passphrase that fails has already resealed a replaced wallet

- **State:** open
- **Test:** `tests/open-bugs/failed-passphrase-change-reseals-replaced-wallet.py`
- **Found by:** a tester who tried to break a fix

On a full disk `wallet passphrase` said that nothing was saved, but `replaced-TIME.backup` already had the new passphrase, or none. The fix of [old-passphrase-still-opens-data-folder](old-passphrase-still-opens-data-folder.md) brought this.

**Cause.** The backups are replaced before the journal is rewritten.

**A fix to try.** Write them as drafts first, and rename those once the rewrite has succeeded.
