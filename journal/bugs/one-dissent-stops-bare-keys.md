# one-dissent-stops-bare-keys: One liar's dissent stops orders with a new bare key

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tried to break a fix

One of five providers rejected the newest block and showed no mempool. An order with a new bare key was refused for as long as that lasted.

**Cause.** The dissent held the ledger below the honest providers' tip. Their lists did not count, since the key's order might have left their mempools for the held block.

**Fix.** The survey reads the held blocks whole, if most lists name the same tip, and takes their tags with the lists.
Every list could also be filled by 1,024 strangers' tags that match a short prefix. If most lists are full, the wallet asks with whole fingerprints.

**Cost.** A round downloads up to three blocks while a dissent holds them. The whole fingerprints let providers recognise the wallet's keys.
