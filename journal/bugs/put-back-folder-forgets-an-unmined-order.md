# put-back-folder-forgets-an-unmined-order: an older data folder repeats a keyed order that no block shows

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_an_older_folder_is_put_back`, `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that fixed the wallet

An older copy of the wallet looked for a key's [tag](put-back-folder-forgets-a-key.md) only in blocks. While the first order waited in the mempool, the repeat was signed. If it took other coins, both were mined.

The first new key after each start now begins a *survey*. Each provider lists the tagged inputs in its mempool that spend the wallet's keys, and names its tip. The search then goes on with that provider up to that tip.
A key whose tag turns up in either is refused with `key_used_elsewhere`. One honest provider is enough. A liar can't compute a tag, so it can only make the first key wait.

| The wallet | Waits for | At most |
|---|---|---|
| Knows that it is a copy: it came from words, a backup or a copied folder | The providers for which the base-coin total waits | 45 s from the first one's answer. With no answer it takes no new key |
| Has only been restarted, or is a disk image | The providers that the node hears | 5 s |

| Cost | Size |
|---|---|
| The first new key after a start waits for the slowest provider | As above. The order gets `rescanning` after 20 s, and can be repeated |
| Providers get 24 bits of a hash of each of the wallet's keys | A lookup after 16 blocks away gives them the same |
| A provider reads its full node's mempool when a wallet asks | At most four times a second, and each transaction once. It needs `getrawmempool` and `getrawtransaction` |
| A liar's made-up tags can refuse a key by chance | Once in 2^19 keys |

| Option | Why not |
|---|---|
| Refuse new keys while most providers call some coin spent | One honest provider would not be enough, and a stuck payment would block every other order |
| Make the repeat spend every coin that a provider calls spent | It would replace other orders of the lost file |
| Ask for every new key | Each order would wait for the slowest provider |

It [can't see](unshown-order-is-repeated.md) an order that no provider shows in that time.
The same holds for what has no tag: all that release 7457b59 signed, and an order that spends nothing but reattached tokens, whose inputs all need a time lock.

Later keys [begin the survey anew](running-copy-repeats-pooled-key.md).
[put-back-folder-forgets-a-quotes-key](put-back-folder-forgets-a-quotes-key.md) has live quotes.
