# strangers-make-backup-impossible: strangers' large transactions push a backup past its limit

- **State:** fixed
- **Test:** `tests/market/limits.rs::a_restore_takes_the_backup_of_a_swollen_wallet`, `src/trade/secret.rs::a_backup_of_any_size_is_read`
- **Found by:** a model that tested the API

2,100 transactions of 98 KB, each paying the wallet a little, made a backup of 279 MB. The command and `/restore` took 256 MiB, and the owner can't shrink the wallet.

Anyone can add to a wallet by paying it, so the fault was a limit far below what a wallet can hold. The command now has none, `/restore` takes all that a journal does, and the node streams a backup from the journal's files. The format is the same.
A program with the API's token can now make the node hold 6 GiB. The page still takes 256 MiB, and names the command for more.

[N16](N16.md) has what remains: the wallet still keeps those transactions whole.
