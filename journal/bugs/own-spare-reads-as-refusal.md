# own-spare-reads-as-refusal: a cancellation reads as refused while its own spare is in the mempool

- **State:** open
- **Test:** `crates/market/tests/market/trading/handover.rs::a_cancellation_does_not_read_as_refused_while_its_spare_is_in_the_mempool`
- **Found by:** a model that tested the fix for [usual-cancellation-leaves-no-spare](usual-cancellation-leaves-no-spare.md), which caused it

The item says that providers refuse the cancellation, and `kestrel stop` names it. The next block cancels the offer for the same fee.

**Cause.** The wallet knows of a sent spare only once it is mined, and its own version can't replace one with the same fee.

The fix left to try is to ask providers for the spare when they refuse the cancellation for a conflict.
