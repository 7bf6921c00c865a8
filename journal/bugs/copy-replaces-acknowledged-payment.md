# copy-replaces-acknowledged-payment: a running copy replaces another's acknowledged payment, although it has a free coin

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_wallet_with_no_sign_of_its_copy_spares_the_coin_of_that_ones_payment` and `a_wallet_spares_the_coin_of_a_payment_that_was_made_just_after_it_asked`, and `tests/market/previews.rs::a_bump_spares_the_coin_that_another_copy_is_paying_with`. `crates/wallet/tests/trading/repeats.rs::a_previews_key_spares_a_payment_that_a_copy_has_made_since_the_preview` is expected to fail
- **Found by:** a model that followed leads

One copy paid at rate 5. A restored copy paid someone else at rate 10 from the same coin, 20 s later, and the first payee got nothing.

**Cause.** A copy asked providers for unmined orders only once in a run.

**Fix.** Every wallet asks again before each preview, and before each order with a new bare key or none. That includes a bump, but no cancellation. Only a list that was asked for after the order came ends its wait.
It waits up to 5 s for the first list, and 1 s more for the others. A silent provider costs that second once in 5 s.

| Earlier attempt | Why it failed |
|---|---|
| Ask only in a wallet with a sign of another copy | The original has none |
| Begin a new round of the survey for each order | Previews could put off a bare key that waited for the old round |
| Let an answer serve for 5 or 10 s | It missed the orders of those seconds |

**Cost.** Each such order waits a round trip, and calls every provider with 24 bits of a hash of each key. A provider used to make a call wait up to 250 ms for a new reading of its mempool.
It now answers at once from a reading of that age, and from all that it has relayed since. The load on providers has not been measured.

**What remains.** In each case nothing is paid twice, and the replaced payment reads `conflicted`.

| The other copy's payment | Why no fix is possible |
|---|---|
| It comes within the last round trip, or no provider lists it in time | The wallet has heard the same as if there were none |
| It comes between a preview and the order with that preview's key | The key has named its coin, and is promised to wait for no provider. So the wallet has heard nothing since |
| It has a failed order's coin, and some provider does not list it | [Liars could have made the list up](false-list-frees-failed-orders-coin.md), and sparing the coin could then pay twice |

Choosing other coins when providers refuse a transaction is no cure. A liar can refuse it and mine it later, and the order is then paid twice.
Nor is giving each copy its own coins, since a disk image does not know that it is a copy.

One more case has a fix left to try. A cancellation and a maker's fill race another party, so they add a coin by the last lists that the wallet got.
The wallet could ask in the background while it has live quotes or open items. That was not built, since it would keep every such wallet calling all providers.

The third row includes a provider that stops within the 5 s of one round, since its list from before the payment then [disputes the others'](dead-provider-lets-copy-replace-payment.md).
[Counting only lists that were asked for since the order](../attempts/only-lists-since-the-order.patch) failed. Beside an honest provider that took 2 s, one liar then kept a failed order's key alive, and a copy paid that order too.
`preview_keys.rs::so_does_one_that_hears_only_a_liar_just_after_an_honest_list` shows that.
