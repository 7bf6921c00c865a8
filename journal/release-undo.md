# A reorganisation below the release

## The problem

The release snapshot was an anchor: its block was the root of the headers in memory, and the store never went below it. `snapshot build` takes a block
that is 100 deep, so a reorganisation of 110 removes it. `tests/deep_reorganisation.rs` plays that with real processes. On the released build, a provider
with state of its own was still confirming the dead tip when the test gave up after 180 s, and one that had started from the release never rolled back.

Three things were missing: a way to weigh such a fork, a state to go back to, and a memory of the verdict.

## Weighing the fork

A release already held every header, and checkpoints at the last three multiples of 1,024. So a resumed chain now gets its 2,000 ancestors across the
release's block, and a fork there is an ordinary branch. That alone makes a node unsynced at once, for any fork up to 2,000 deep. For deeper ones:

| Option | Verdict |
|---|---|
| Fetch from the genesis, as the old locator did from the anchor | A liar can feed a node its own history, which costs the liar no work and the node a million proof checks and about 250 MB (estimated) |
| Load older headers into memory on demand | The same memory, on any liar's word |
| Checkpoints at doubling distances, computed at each start | Half the history still lies between two of them, and every start pays for cold reads |
| **Checkpoints every 1,024 blocks, read when first needed, and a search among them** | At most 1,024 known headers are checked. Two rounds of 48 find a fork in a million blocks, with the existing messages |

Past the fork every header needs work, but an old fork's difficulty can be driven down by its timestamps. So a deep branch is fetched only while it has
a sixteenth of the work of the node's own chain over the same heights. A provider's own full node is exempt. A light branch changes neither the target
nor the status.

One rule stayed. A lite node does not look up a signed block that is lower than all its headers in memory, because a frozen provider would then cost every
start a search. A heavier chain that is 2,000 blocks shorter is therefore followed only once it has grown past that height.

## The state to go back to

| Option | Cost of a fork 10 blocks below the release, at 2,000,000 entries |
|---|---|
| The genesis only | Every block of the history |
| Pin a second whole snapshot, 10,000 blocks older | 253 MB, and 10,000 blocks to replay |
| One table of the changes in 10,000 blocks | Hundreds of MB, and the same replay |
| **Tables for 100, 200, 400 and so on up to 10,000 blocks** | 5.7 MB, and 100 blocks |

Records have signed weights, so a step is one whole ledger less another, and an undo is the release less its steps. One merge does both. Its result is
saved as an ordinary whole snapshot, so the rest of the store knows nothing of undoing. The alternative, a layer of negative weights on the release, would
have broken the rule that each layer is higher than the one below it.

The steps' pins follow the table of contents in the release's footer. The released build ignores those bytes, and its `snapshot verify` accepted the
release below. The network file did not change.

Sizes for a release of 253 MB, with 140 token transactions in each block:

| Depth in blocks | 100 | 200 | 400 | 800 | 1,600 | 3,200 | 6,400 | 10,000 |
|---|---|---|---|---|---|---|---|---|
| MB to fetch | 5.7 | 11 | 23 | 45 | 88 | 168 | 311 | 468 |

A node does not wait for the steps. It starts from its older snapshot or the genesis at once, and whichever is first wins. That needs no time-out and no
guess about whether anyone has them.

At first a node reloaded itself to take up the undone snapshot, as it does for a fetched release. Every provider then dropped its peers just after it had
announced the new branch. In a run of 8 nodes and 3 providers, some nodes confirmed the dead tip for 11 s more, and the p99 wait was 12.7 s. The ledger now
jumps in place, and the same run waits 0.8 s. For the same reason, a node that drops its headers to replay from far back still serves the branch that it announced.

## Remembering the verdict

A dead release has more work than a ledger that is still replaying, so a restart would prefer it and throw the replay away. Renaming the release's file
would not cover a release that is missing at the time, or a newer one on the same fork. So the store notes the first block of the branch that it left.
Our first design had no end to that note, and would have rejected every later release if the branch had won after all while the node was off. The note
therefore names the greatest height that it speaks for.

A start also used to drop the node's own state if it did not build on the release. It now takes whichever has more work, and keeps overtaken state until
the release is 10,000 blocks deep. That costs the disk space of one more ledger for about a week, and makes a release without undo steps safe to install.

## Measured

`kestrel lab run`, one run each, with every provider and node started from the release, and before that reload was removed. The machine was saturated by other work, so the waits show only that
each path ends. Every promise held in each.

| Run | Depth | Way back | p99 wait |
|---|---|---|---|
| `below-release`, 40 nodes and 14 providers, with crashes | 110 | Not recorded | 9.9 s |
| 2,000,000 entries and 10,100 blocks, 6 nodes and 3 providers | 110 | One step | 14 s |
| 2,000 entries and 10,700 small blocks, the same fleet | 2,500 | A search by landmarks | 13 s |
| The same | 10,500 | A search, and the genesis | 39 s |

## What else it found

- A node that slept on a stale block for over 6,000 blocks never left it. It stopped fetching headers 6,000 ahead of its ledger, and left a branch only for a
  signed header. It now also leaves for a target that far ahead.
- With ancestors below the release in memory, a provider whose full node was merely behind would have gone back to the genesis. The store stops at the
  release unless the branch really forks there, and the machine does not ask twice.
- A provider went on signing its old tip for as long as the header of its full node's new one failed to come. It now stops after 2 s.
