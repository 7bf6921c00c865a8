# pruned-opening-gives-other-versions-fee: a sold offer gave the fee of an opening that was never mined

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/pruned.rs::the_end_of_an_offer_tells_which_of_its_openings_lies_in_pruned_blocks`
- **Found by:** a model that tested Kestrel

A backup had two versions of an opening, and the older was mined in a block that providers then pruned. The item gave a fee of 5,660 for 566.

**Cause.** The wallet expected the newer version, though the mined sale spent the older one.

**Fix.** The ancestors of a mined transaction are on the chain, so whatever conflicts with one of them is dead.
