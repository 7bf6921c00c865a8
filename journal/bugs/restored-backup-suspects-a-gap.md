# restored-backup-suspects-a-gap: a restored backup says for good that its search is not whole

- **State:** open
- **Test:** none: it was seen once, and no script shows it
- **Found by:** a model that ran the audit

In the audit's `proofs`, with seed 660101 on 7c2424e9, a wallet was restored from a backup 5 s after a fork of 129 blocks. It restarted twice during its search.
For the last eight minutes it said that the search had not found all of its transactions. It gave no base-coin total and no CSV, and a final receipt became `unknown`. No figure was wrong.

The true coin of its `unknown` items is exactly what the history lacks, so the alarm looks false.

**Cause.** It is not traced. `find_gap` gave `Gap::Unfound`. One guess is that `is_whole_swap` fails for a sale whose inputs' token amounts are unknown, since the wallet had two transactions with such amounts.

No fix has been tried, and neither has a rescan or 0.5.0.
