# burst-bars-honest-providers: providers that trail 100 valid blocks for a moment are barred, and a minority can then show an invalid block

- **State:** fixed in part
- **Test:** `crates/protocol/tests/rules/bursts.rs::providers_that_trail_a_burst_of_valid_blocks_keep_their_noes`, `crates/protocol/tests/rules/bursts.rs::short_lags_never_add_up_to_a_count`, `crates/protocol/tests/rules/bursts.rs::a_saved_bar_that_no_wait_backs_is_void`. The audit's `storm` with seed 53 broke `invalid_blocks_are_not_confirmed`, and its acts `rough_chain` and `invalid_branches` have the two steps
- **Found by:** a model that checked a record of clients' calls

One node of 60 was `synced` for 5 s at an invalid block, on a branch that led by 5. Three of seven providers backed it. The four honest ones were up, in reach and `current` just before.
The block was not certified, and the balances were right for it. The node left it when the valid chain grew. The build was bb170051.

Five minutes earlier, 110 valid blocks had come at once. The node was unsynced for 1.6 s. Afterwards it called six providers `overruled`, three of them honest, although all seven had signed the tip.
A second node barred the same six, a third barred five, and about 40 others barred one honest provider, which has a full node of its own. The bars outlived restarts.

**Cause.** A provider that is heard at an older tip lacks the new blocks, which is a no, and its side has gained no work. The bar counted all 100 blocks in one step, so that a new node need not sit them out.
`review` ends a bar only at its term, or if the disputed block loses. Signing that block a moment later ends nothing. A barred provider's noes expire at a lead of 3, so one honest no stood against three backers.

**What it takes.** The node must hear an honest provider 100 blocks behind the heaviest header, while too few have signed that branch for it to be shown. On a main chain that is probably providers or their full nodes catching up after an outage of hours.
Liars then need 3 invalid blocks with real work within the next 1,000. [Promise 3](../../docs/promises.md#3-a-node-never-guesses) allows an invalid block after honest providers "have held the node up for about 100 blocks", but means the branch in dispute.

The machine was busy, which may have widened the providers' lag. The player itself never stood still for a second.

## The fix

A bar is for providers that cost the node time, so blocks now count one at a time, each only after the node has been held 6 s for it. A bar takes at least five minutes of waiting, and ten of trailing. The counts and bars that 0.6.0 saved record no wait, and are void. By its code, 0.6.0 has this bug too.

Twelve tests had earned a bar by mining 100 blocks in an instant, or had checked that such blocks earn none. They now wait 6 s for each block, and assert what they did before.

**What remains.** Counts do not decay, as they did not before. Honest providers that keep a node unsynced for 6 s over each of 100 valid blocks are barred, whether that takes one long outage of most full nodes or many short ones. Promise 3 now says so.
Liars that trail on purpose give the node the same bytes. A decay would let a lying majority hold every node for a fixed share of the time, where the doubling terms make that share shrink.

## Second reading

A model that wrote none of this read the change and its tests. It found no new way to an invalid block, and two other faults. `bursts.rs` has a test of each.

- **Only the first 50 blocks need the node's wait.** After those, an expired no counts too. So five minutes unsynced, and any later lag of five minutes behind a burst, make a bar.
- **A lying majority could hold a node for just under 6 s at every block, for good.** That is a tenth of the time, where 0.6.0 barred it after 100 blocks. The reader took this for a limit, and the author refuted that: such liars have lacked a block for minutes, and a burst's honest laggard for seconds.
  So short waits now add up once a provider has lacked a block for 15 s. Liars keep 6 s behind three blocks that come within 15 s, which is about one block in 40 at intervals of 63 s.

The argument against a decay is too strong: one that forgives ever more slowly would keep the liars' share shrinking. But any such rule still bars, in the end, an honest provider that trails at a steady rate, so the limit stands.

Four unchanged tests could no longer earn a bar, and so had stopped checking one. They now wait for it, or assert that nothing was counted.
