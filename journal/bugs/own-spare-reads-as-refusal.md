# own-spare-reads-as-refusal: a cancellation reads as refused while its own spare is in the mempool

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/handover.rs::a_cancellation_does_not_read_as_refused_while_its_spare_is_in_the_mempool`
- **Found by:** a model that tested the fix for [usual-cancellation-leaves-no-spare](usual-cancellation-leaves-no-spare.md), which caused it

The item says that providers refuse the cancellation, and `kestrel stop` names it. The next block cancels the offer for the same fee.

**Cause.** The wallet knew of a sent spare only once it was mined, and its own version can't replace one with the same fee.

**Fix.** When providers refuse a cancellation for a conflict, the wallet sends its spare, and the offer's ending if that is due. One that they accept becomes the item's cancellation.
A spare that pays less than the cancellation does not count, so liars can't make the wallet give up a higher fee.

Counting the spare's acceptance for the first cancellation was rejected: the wallet would then spend change that no mempool has.
