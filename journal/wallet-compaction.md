# Compacting the wallet's journal

Only quotes make the wallet's file grow without a transaction, by about 80 bytes for each change of a rung. A compaction filters the records, and adds no second format.

It cuts the file where the kept events begin. Before the cut, it keeps the first and the last record of each quote's settings and terms, and drops the events that only say again that a quote is open.
At the cut, one record gives the number of events so far and their hash. Everything after it stays, so the events and their cursors come out as before. Every other record stays in its order.

A compaction waits until it would take off a third of the file. All compactions together thus write no more than a few times what the calls did.

| Option | Why not |
|---|---|
| Save a summary of the wallet's state | It is a second format, which could disagree with the log, and every part would need one |
| Keep prices in a second file that is replaced | A price, its event and its idempotency key must be saved in one step |
| Don't save a re-pricing | A restart must keep every quote that was acknowledged, and events' numbers |
| Record a whole ladder in fewer bytes | The file would still grow without end |
| Compact only at a start | A bot's node runs for months, and its backup is made from the running node |

A folder that is mirrored with `cp` gathers segments from before and after a compaction. After a fold, the later records begin with the earlier ones, which shows the two to be one journal. After two compactions nothing in the batches does.
The wallet therefore compares the records that no compaction removes, and the numbers of events. A copy that has gone its own way with any order fails that test, and is treated as a second journal.
