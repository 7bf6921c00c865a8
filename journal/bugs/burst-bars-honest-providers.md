# burst-bars-honest-providers: providers that trail 100 valid blocks for a moment are barred, and a minority can then show an invalid block

- **State:** open
- **Test:** `crates/protocol/tests/rules/bursts.rs::providers_that_trail_a_burst_of_valid_blocks_keep_their_noes`. The audit's `storm` with seed 53 broke `invalid_blocks_are_not_confirmed`, and its acts `rough_chain` and `invalid_branches` have the two steps
- **Found by:** a model that checked a record of clients' calls

One node of 60 was `synced` for 5 s at an invalid block, on a branch that led by 5. Three of seven providers backed it. The four honest ones were up, in reach and `current` just before.
The block was not certified, and the balances were right for it. The node left it when the valid chain grew. The build was bb170051.

Five minutes earlier, 110 valid blocks had come at once. The node was unsynced for 1.6 s. Afterwards it called six providers `overruled`, three of them honest, although all seven had signed the tip.
A second node barred the same six, a third barred five, and about 40 others barred one honest provider, which has a full node of its own. The bars outlived restarts.

**Likely cause,** read from the code. A provider that is heard at an older tip lacks the new blocks, which is a no, and its side has gained no work. `ConflictRecord::count` in `check/bar.rs` counts all 100 blocks in one step, so that a new node need not sit them out.
`review` ends a bar only at its term, or if the disputed block loses. Signing that block a moment later ends nothing. A barred provider's noes expire at a lead of 3, so one honest no stood against three backers.

**What it takes.** The node must hear an honest provider 100 blocks behind the heaviest header, while too few have signed that branch for it to be shown. On a main chain that is probably providers or their full nodes catching up after an outage of hours.
Liars then need 3 invalid blocks with real work within the next 1,000. [Promise 3](../../docs/promises.md#3-a-node-never-guesses) allows an invalid block after honest providers "have held the node up for about 100 blocks", but means the branch in dispute.

The machine was busy, which may have widened the providers' lag. The player itself never stood still for a second.

## A fix that awaits its checks

[This patch](../attempts/paced-bars.patch) counts blocks one at a time, each only after the node has been held 6 s for it. The rule tests, the vote's quick search and the model's tests pass with it. It changes twelve tests, of which a second reader has read only some.
It has not run with real processes or against the planted faults. Counts still never decay, so an honest provider that holds a node up for ten minutes in all can be barred, which promise 3 would have to say. By its code, 0.6.0 has this bug too.
