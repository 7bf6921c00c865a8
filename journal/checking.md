# How the promises are checked

## The problem

The promises are sentences about what a trader sees. They have to become rules that a bad record fails and a right
system passes, at 200,000 nodes, with real processes and in the model alike. A run on 1,000 machines can also bring back
only a few tens of kilobytes from each.

## Choices

**A stream, not a stored record.** The checker keeps a little state for each node and a tree of blocks, and ends in a
summary of counts and histograms. On a shared machine, one core checked 10 million replies from
200,000 nodes in 4.2 s, with about 90 MB. The price is that waits are rounded, upwards and by under 1%.
The plan was for each machine to bring back its summary, and for those to be added up. Whole records proved small enough,
so one checker reads them all, and the adding is gone.

**Absolute times, no barriers.** A step such as "wait until all are ready" would give cleaner measurements on a slow
build, but needs a coordinator among machines. With fixed times, blocks overlap when a build is slow. So a wait ends at
any valid block with at least the measured block's work, and a slow build still gets finite figures. The same rule
covers ties and measured blocks that are later replaced.

**Promise 2 needs a time.** "Within 2 blocks" is false for an instant whenever three blocks arrive together, for any
system. The check allows 20 s: the 15 s after which a lagging provider stops counting, and 5 s to fetch. A node that has
just started gets no allowance, since a stale answer straight after a start is the likeliest real fault. A node that is
never synced would pass every safety rule, so there is a progress rule too, and a run that checked no balance fails.

**A wrong first rule.** Lag was first counted only on the best chain's side of the fork point. A unit test, in which one
heavy block replaces ten light ones, passed a node that stayed on the ten. Lag now counts on both branches.

**The reference moves one ledger.** A copy of the ledger for each block would be the plainest design, but one copy of
2,000,000 entries takes about 450 MB. The reference keeps one ledger and each block's changes, and walks to whichever
block is asked for. It built that ledger in 8.7 s and then took 4.6 ms for each whole mean block, on a shared machine.

## A lie that only the bundle check can catch

The first liars hid a transaction and signed an arbitrary hash. That hash alone stops a node, so no run showed that the
completeness proof was doing anything: to plant a wrong balance, the comparison of hashes had to be broken as well.
A `cover-up` signs the hash that a fooled node would get, and the planted fault is now the one missing check.

The liar needs a second ledger for that. A second store was not needed, nor possible where the model shares one among all
nodes. A transaction that is void in the true ledger is void in the false one too, so the entries that true blocks spent
are all that the false replay can ask for. What is hidden goes by the txid alone. One victim for each block would have
needed the whole bundle before any slice could be forged.

The model first missed that planted fault. With shared stores a node holds the true ledger whatever bytes it accepted, so
it went into `conflict` and showed nothing wrong. Only a run with a store for each node can be fooled.

## Promise 2 on a starved machine

Three real runs broke promise 2 on a machine that was thrashing or overloaded, and their records were lost. To learn whether a
starved node lies, 41 runs of 8 nodes and 3 providers, with a block every 2 or 3 s, had one part stopped from outside
for 8, 35 or 70 s, or let run only in slivers.

| Stopped | Result | Change |
|---|---|---|
| Every node, or its network, ledger, API or lookup threads | No stale reply | None |
| The runner, for 35 s, while miners went on | A violation for every node, in 4 of 4 runs. The replies had been fresh when they reached the socket | A long poll's reply is dated by the kernel's time of arrival: 0 of 4 |
| The providers' threads that talk to the full node | Nodes stayed synced for all 70 s, 35 blocks behind: providers went on signing their old tip | A fault of the product. A provider now signs nothing once its full node has been silent for 8 s, and the nodes were unsynced after 44 s |
| Every provider, for 35 or 70 s | Nodes stay synced for 45 s, as they may. The checker took the providers for reachable, and allowed 20 s | The run still fails, and the record names the stall |

Which of the three the lost runs met can't be known. Dating a reply by its call would have been simpler, but gives every
long poll up to 15 s of grace. Excusing a violation near a stall would let a node that hangs excuse itself.

## A step before its blocks

One `rough-chain` run was refused because a step preceded its blocks. That scenario has three full nodes, which the witness
asked in turn. A block that was mined at the first just after its answer, and had reached the third before that one's, took the
third's time, 100 ms late. Stopping the second full node for 4 s gave the same error in 3 of 3 runs. The witness now asks them all
again before it dates a block, and 3 of 3 such runs pass.

## Cancellations

The receipts covered orders, and nothing looked at cancellations. In `market` a crash seldom falls between a
cancellation and the next write, so `cancel-crashes` puts one within a second of each. Both planted faults are reported in its
first round. The first version of one held back every later write too, and ended the run with a lost item before any verdict.

## Blame

That an honest provider is never called a liar had only scripted tests. Every blame now goes into the record, and fails
the run unless that provider had told a lie that leaves proof. The first 3,000 random seeds had no such blame.

## Is the reference a real second opinion?

It was written from `docs/spec/protocol.md` by an author who did not read `crates/chain` or `crates/ledger`, and it parses
with `rust-bitcoin`. The page left two small doubts, both since reworded: whether a script with bytes after its push is
a malformed carrier or none, and which rows an outpoint gets when one block empties and refills it.

`crates/ledger/tests/against_reference` feeds both implementations random forks of nearly right transactions. They
have never disagreed, over 1,000 chains of 450 blocks. To learn whether that means anything, 25 one-line faults were put
into the reference in turn. The first generator caught 19. It seldom spent a recovered entry with version 1 or a lock of
99, and never made unsorted amounts, a trailing byte in a recovery, or a coinbase with a payload. With those added it
catches 24. The last fault drops the check that a recovery's coinbase has coinbase form, which the generator cannot
reach: its blocks all begin with a true coinbase, and nothing else leads to the root from position 0.
