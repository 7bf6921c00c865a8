# flickering-claim-holds-long-search: A liar that claims an index for a moment each minute holds a long search

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_claim_to_the_next_block_that_comes_and_goes_holds_no_long_search`
- **Found by:** a model that tried to break a fix; no release had it

After 601 s, the total was for block 259 of 1,501.

**Cause.** Each claim kept the provider from being excused, and the wallet read whole blocks only while the claim lasted.

**Fix.** The wallet reads whole blocks whether or not the provider claims an index, since [none is excused any more](rebuilding-provider-lets-liars-hide.md).
