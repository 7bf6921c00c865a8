# swap-with-removed-version-is-never-sent: after a fork, a swap with two versions read pending for good and was never sent

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/random_market.rs::a_swap_ends_although_a_fork_has_removed_its_unsigned_version`
- **Found by:** the wallet's random market test, run by a model with fresh seeds

A taker had signed two versions. The maker completed the second, but had the first mined, and a fork removed that. Having been mined last, the first
took the second's place, although the wallet lacks the maker's signature for it. So neither was sent, no refusal came, and the swap was never
cancelled.

A version that the wallet can't send no longer displaces one of the same item that it can.
