# failed-passphrase-change-reseals-replaced-wallet: a change of passphrase that fails has already resealed a replaced wallet

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/passphrases.rs::a_change_that_finds_no_room_leaves_a_replaced_wallet_as_it_was`
- **Found by:** a tester who tried to break a fix

On a full disk `wallet passphrase` said that nothing was saved, but `replaced-TIME.backup` already had the new passphrase, or none. The fix of [old-passphrase-still-opens-data-folder](old-passphrase-still-opens-data-folder.md) brought this.

**Cause.** The backups were replaced before the journal was rewritten.

**Fixed.** They are written as drafts first, which are renamed once the rewrite has succeeded and removed if it fails. A kill in between leaves a draft beside its backup until the next change.
