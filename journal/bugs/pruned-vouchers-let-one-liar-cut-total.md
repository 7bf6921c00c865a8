# pruned-vouchers-let-one-liar-cut-total: one liar cuts a total beside honest providers that have pruned the block

- **State:** open
- **Test:** `tests/open-bugs/certainty/pruned-vouchers-let-one-liar-cut-total.py`, which is run by hand
- **Found by:** a model that tried to break a fix

One provider of three hid a block's deposits, and the two honest ones had pruned it. A desk that woke had a total of 0 for 2 coin at once, and its feed and export called that whole. Only the balance named the two as unheard. 0.7.0 does the same.

**Cause.** `skip_pruned` moves a provider's cursor over the blocks that it lacks, and the quorum of [the last sure block](../last-sure-block.md) reads cursors.

Capping each provider at its first skipped block would cost every restore its total on a mostly pruned roster. A cheaper cure is to cap it only where its own table has a hit that nobody proves. Neither is built.
