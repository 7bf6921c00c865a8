# copy-replaces-acknowledged-payment: a running copy replaces another's acknowledged payment, although it has a free coin

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`, `crates/provider/tests/together/keys.rs::a_provider_lets_a_disk_image_replace_no_order_but_lets_the_wallet_bump_its_own` and `tests/market/previews.rs::a_bump_replaces_no_payment_of_another_copy`
- **Found by:** a model that followed leads

One copy paid at rate 5. A restored copy paid someone else at rate 10 from the same coin, 20 s later, and the first payee got nothing.

**Cause.** A copy asked providers for unmined orders only once in a run.

**Fix.** A submission [names what it means to replace](../no-bare-keys.md#what-a-submission-may-replace), and providers refuse any other conflict.

| Earlier attempt | Why it failed |
|---|---|
| Ask only in a wallet with a sign of another copy | The original has none |
| Begin a new round of the survey for each order | Previews could put off a bare key that waited for the old round |
| Let an answer serve for 5 or 10 s | It missed the orders of those seconds |
| Ask every provider for its list before each preview, as 0.6.0 did | It missed a payment between a preview and its order, and cancellations and fills could not wait for it |
| [Count only lists that were asked for since the order](../attempts/only-lists-since-the-order.patch) | Beside a slow honest provider, one liar kept a failed order's key alive |

**Cost.** The later order is refused although the wallet has a free coin, and must be placed anew after a block.

**What remains.** A faulty provider can pass the order on, two orders can arrive between a provider's check and its relaying, and the other side of a swap can send that itself.
No wallet can see any of those. Nothing is paid twice, and the replaced payment reads `conflicted`.

Choosing other coins when providers refuse a transaction is no cure. A liar can refuse it and mine it later, and the order is then paid twice.
Nor is giving each copy its own coins, since a disk image does not know that it is a copy.

**A second reader upholds what remains.** A provider could check and relay under one lock, but two orders can still reach two providers' full nodes at once, and the dearer then replaces the other on the base chain's own network.
Beside `litecoind`, two copies placed five pairs of rival orders and four pairs with one key. Each pair paid once, and both histories said which.
