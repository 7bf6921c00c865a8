# made-up-tags-stop-merges: One provider's made-up list stops every merge and split

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::one_providers_made_up_list_stops_no_split_or_merge`
- **Found by:** a model that played bad peers

One of five providers listed all of a wallet's coins as inputs of a made-up transaction. Every merge and split got `wrong_state`.

**Cause.** A split or a merge left out each coin that any provider listed.

**Fix.** It still leaves them out if it can. If it can't, it takes those that at most half of the providers list, as a payment takes them last. A maker's automatic splits do the same.

**Cost.** Such a split or merge can replace another copy's order that only a minority of mempools hold.
