# beaten-taker-pays-beside-a-fork: a taker that lost a race paid for a cancellation, with both sides at work

- **State:** open
- **Test:** none is expected to fail yet. The audit's rule `no_fee_is_paid_for_nothing` showed it once, in `ladder` with seed 550101
- **Found by:** [the last check](../independent-check.md#the-last-check-050)

Three takers sold 16, 22 and 19 KST to one bid of 40 within 0.3 s, just as the maker changed its ladder. The first two were filled. The third had signed, and was then told that the maker quoted 2 KST.
A reorganisation of 2 blocks came at about that moment, and left 75 transactions in the mempool. After 3 s in which providers showed no spend of the maker's coin, the taker cancelled for 237 units. Its swap's fee was 852.
The manual says that a lost race costs nothing. No balance was wrong.

The cause is not established, since the record lacks the unsent swap's inputs. The code allows two:

- `Maker::stand_by` ties a new share to the coin of each share that it displaces, and gives an untied one if the wallet can't make that. The beaten swap then stays valid, and only a cancellation ends it.
- The shares were tied, and during the reorganisation `SpendWatch` got no majority for the spend in time. The rival was in the miner's mempool 1.7 s before the cancellation, so this is less likely.
