# N16: strangers' large transactions swell a wallet and its backup

- **State:** open
- **Test:** `crates/wallet/tests/trading/disk_faults.rs::a_strangers_large_transaction_adds_little_to_a_backup`
- **Found by:** a model that read the code

A node built a backup whole in memory, at about four times its size. It now streams it from the mapped journal. The command and a restore still hold several times a backup's size, and the journal takes at most 4 GiB in one write.

The wallet keeps each whole transaction that pays it, so a stranger can add 100 KB for the fee of one. Cutting those down was worked through, and not built:

- A foreign output can't be dropped safely, since a restored wallet derives more keys as it finds payments, and never reads a known transaction again.
- An input can't be dropped until all before it has been searched, since its parent may prove to be the wallet's. Inputs can fill a transaction as well as outputs can.

A restore holds about four times the backup's decoded size while it parses the request, which only the holder of the API's token can send. Streaming that request was weighed too, and not built.
The wallet, its writes and the journal's one atomic batch would still take about three times that size. Both figures are from reading the code.

A fix must therefore rewrite the journal once a transaction is final and the search is whole. No answer is wrong meanwhile.

The command that restores now holds one copy fewer. To refuse a backup by the machine's memory was weighed, and not built: it would refuse some that restore today with swap, and so [let strangers bar a restore](strangers-make-backup-impossible.md).

Trimming in `compact` was weighed again now that the rings are fixed, by reading, and not built. A final, wholly searched transaction is still not done with: `deposits open` and `rescan --more-keys` add keys at any time, and `learn` never reads a known transaction again.
The wallet also takes each txid from the saved bytes, and vouchers and recoveries need those bytes whole. A fix needs a kind of record that has a txid and only some outputs, and a search that fetches the rest again.
