# Work that grows no faster than the job

Every wallet call waits for one lock, so the slowest piece of work sets the wait of all. The rule is that one call may look at each transaction and item a fixed number of times, and never once for each of the others.

## Counting

`steps.rs` counts looks at a transaction's inputs, an output's spenders and an item. The tests in `crates/wallet/tests/trading/work.rs` play a job at two sizes, and fail if four times the job takes over six times the steps in any call.
`WORK_SCALE=10` multiplies the sizes. A timed test would fail on a loaded machine, and counters in the known walks would miss the next one.

## The walks

| Where | Before | Now |
|---|---|---|
| Verdicts | Every item was read anew for each | Once for all that are waiting |
| What is left of a quote | The ancestry of each unmined fill | The view passes a flag from parent to child |
| The room of a quote | The unmined ancestry of each failed fill, kept as a map for each | One graph of all those ancestors. Fills are set off by rival, and not by fill |
| Parcels | Every pending transaction, each with a copy of its whole ancestry | Only those within 25 of what providers have accepted |
| The view's doubts | A set of all doubtful ancestors for each transaction | Flags. A cancellation walks up for the set when it needs one |
| The view's conflicts | Each descendant of a loser walked up to the conflict | The loser marks its descendants |
| The view's clusters | Other parties' ancestors were counted for each member | Only in clusters that a full node could take |
| Limit orders' lines | From the root, at every use | One sweep for all orders, kept as long as the view |
| Why a quote is paused | The stock was shared out for each item | Once for a reply |
| An event's amounts, and a limit order's figures | The whole item, with its reasons for a pause | The amounts alone |
| Ending many quotes | Every item was read anew for each | Once. Records about quotes no longer drop the view |
| Tracing ancestors after a fork | All were asked for at once, and every item was read anew for each answer | 32 calls at a time for each provider, and one reading for all their answers |
| Funding a cancellation | The ancestry of every candidate coin | One walk down from what is unfit |

## Options

| Option | Why not |
|---|---|
| Release the lock between verdicts | The work stays cubic, and the laptop spins for minutes |
| Keep the mined part of each line from block to block | It needs a rule for every record that can change a mined link. A sweep is linear, and can't go stale |
| Send every swap, with only its 25 nearest ancestors | It is linear too, but 7,200 swaps make 180,000 transactions for each provider at each block, and all but 25 are refused |
| Count no backlog above an accepted descendant | Tried first. The last block's swaps still have their acceptances from before the fork, so the whole chain was sent |

Setting failed fills off by rival may pair them with other standing fills than before. Any pairing is safe in which each token is used once, against a fill that it excludes.

A call still takes one look at every fill of a running quote, and at every link of a line.
