# copy-miscounts-batch: a repeat in another copy miscounted who was paid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_repeat_in_any_copy_tells_of_the_whole_list`
- **Found by:** a model that tried to lose money with restored and copied wallets

A copy counted the transactions that others had signed with a list's key, and took that for the number of parts. In a backup, a higher fee on the last part thus read as "only the first 20 payees are paid", when all 50 were.
After a fork, a cancellation of the second part read as one of the whole order. A reply for a whole list named only its first item, so a client could not follow the others.

The copy now follows the key's line from part to part, and saves which item pays whom.
