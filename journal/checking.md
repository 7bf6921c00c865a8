# How the promises are checked

## The problem

The promises are sentences about what a trader sees. They have to become rules that a bad record fails and a right
system passes, at 200,000 nodes, with real processes and in the model alike. A run on 1,000 machines can also bring back
only a few tens of kilobytes from each.

## Choices

**A stream, not a stored record.** The checker keeps a little state for each node and a tree of blocks, and ends in a
summary of counts and histograms that merges by addition. On a shared machine, one core checked 10 million replies from
200,000 nodes in 4.2 s, with about 90 MB. The summary of that run was 16 KB of JSON, and a test holds one for 200 nodes
under 8 KB. The price is that waits are rounded, upwards and by under 1%.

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

## Blame

That an honest provider is never called a liar had only scripted tests. Every blame now goes into the record, and fails
the run unless that provider had told a lie that leaves proof. The first 3,000 random seeds had no such blame.

## Is the reference a real second opinion?

It was written from `docs/protocol.md` by an author who did not read `crates/chain` or `crates/ledger`, and it parses
with `rust-bitcoin`. The page left two small doubts, both since reworded: whether a script with bytes after its push is
a malformed carrier or none, and which rows an outpoint gets when one block empties and refills it.

`crates/ledger/tests/against_reference` feeds both implementations random forks of nearly right transactions. They
have never disagreed, over 1,000 chains of 450 blocks. To learn whether that means anything, 25 one-line faults were put
into the reference in turn. The first generator caught 19. It seldom spent a recovered entry with version 1 or a lock of
99, and never made unsorted amounts, a trailing byte in a recovery, or a coinbase with a payload. With those added it
catches 24. The last fault drops the check that a recovery's coinbase has coinbase form, which the generator cannot
reach: its blocks all begin with a true coinbase, and nothing else leads to the root from position 0.
