# shorter-fork-leaves-dead-deposit-final: after a shorter, heavier fork, the history calls a removed deposit final and itself complete

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/shorter_forks.rs::a_shorter_fork_takes_its_deposit_out_of_the_history`
- **Found by:** a model that tested the core

About 20 heavier blocks replaced 50. The history stayed at the dead tip, and payments were refused as `unsynced`.

**Cause.** The wallet saves only a sparse trail of its chain. No block of that lay between the fork and the new tip, so the wallet took the node for stale. A new wallet had the same blind spot before its first sync.

**Fix.** A lower block is on a fork if it has as much work as the wallet's tip, which is now saved. It is also on a fork if it differs from the chain that the wallet followed in this run or started with, or from a block that holds one of its transactions.
That tells a lighter fork too, as when a branch proves invalid. If none of these decides, the history says that it is incomplete. `a_wallet_follows_forks_of_any_length` draws such forks at random.

Saving a few bytes of every block's hash would need only one rule. It was not built, since it tells nothing below its window and costs every modelled wallet kilobytes. Taking every undecided block for a fork would let a stale node remove final items.

**Cost.** Each saved position takes 33 more bytes, in a new kind of record.
