# busy-keys-get-no-opening: nobody can stand in for a wallet whose keys have over 300,000 hits in one part

- **State:** fixed
- **Test:** `crates/index/src/tests/searches.rs::the_hits_of_busy_keys_come_in_pages_with_exact_counts_and_each_once`, `crates/wallet/tests/trading/figures/unhelpful.rs::liars_hide_nothing_from_a_wallet_whose_keys_have_more_hits_than_an_opening_holds`
- **Found by:** a model that read the commitment; it has not been shown on real nodes

An opening held all of a part's hits on the keys that were asked about, even in blocks that the wallet had searched, and a helper gave none of over 300,000 entries.
The wallet took the refusal to mean that helpers were busy, and repeated the question for ever. No figure was wrong.

**Fix.** An opening stops after the bucket that brings it to 100,000 hits, and the wallet asks again about the remaining keys. One that stops sooner is refused.
Halving the keys after each refusal would also have split the questions of a crowd whose helpers really are busy.

**What remains.** One bucket must fit. That fails only if seven of a wallet's fingerprints share their first 16 bits, and each is paid in nearly all of 32,768 blocks.
