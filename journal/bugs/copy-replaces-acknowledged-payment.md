# copy-replaces-acknowledged-payment: a running copy replaces another's acknowledged payment, although it has a free coin

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_wallet_with_no_sign_of_its_copy_spares_the_coin_of_that_ones_payment`. `a_wallet_spares_the_coin_of_a_payment_that_was_made_just_after_it_asked` is expected to fail
- **Found by:** a model that followed leads

One copy paid at rate 5. A restored copy paid someone else at rate 10 from the same coin, 20 s later, and the first payee got nothing.

**Cause.** A copy asked providers for unmined orders only once in a run.

**Fix.** Every wallet asks again before each preview and each order without a key. It waits up to 5 s for the first list, and 1 s more for the others.
A first fix asked only in a wallet with a sign of another copy, which the original lacks. It also began a new round while a bare key waited for the old one, so previews could put that key off.

**Cost.** A wallet that previews visits every provider, at most once in 5 s, and gives each 24 bits of a hash of each key. A silent provider adds 1 s to that preview.

**What remains.** A wallet misses orders that were placed since it last asked: up to 5 s ago, 10 s beside bare keys, or at the preview if the order has the preview's key, which waits for no provider.
It also misses one that only a slow provider lists. Asking anew for every order would narrow the first gap to a round trip, and no further, since two signers can't talk.

Choosing other coins when providers refuse a transaction is no cure. A liar can refuse it and mine it later, and the order is then paid twice.

## Second reading

Only the last round trip, and an order that no provider lists in time, are beyond a fix. The gaps of 5 s and 10 s are a choice about load. Tried: giving each copy its own coins, which fails because a disk image does not know that it is a copy.
