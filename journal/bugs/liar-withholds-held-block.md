# liar-withholds-held-block: During a dissent, one liar's false block stops orders with a new bare key

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that restored a test's bound on a key's wait

While a dissent holds the ledger, a key's check [reads the held blocks itself](one-dissent-stops-bare-keys.md). A provider that answered with garbage kept that check from ending, beside an honest provider. No release had this bug.

**Cause.** Only one provider at a time was asked for a block. All of them try on one schedule and in one order, so the liar was the first at every try.

**Fix.** After the first try, each provider is asked for the block itself.

**Cost.** If the first provider fails or is slow, the wallet may download a held block from each of the others.
