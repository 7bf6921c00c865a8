# Guarding a ledger that rests on run proofs

## The problem

With plain bundles a node's replay is right whatever the providers say, so a provider that contradicts it is blamed as soon as another agrees. With
[run proofs](run-proofs.md) the replay is only as good as a young proof system. If that is broken, thirteen liars can serve a false run and sign the matching hashes,
and the old rule blames the one honest provider. The goal is that a wrong balance needs both a broken proof system and no honest provider being heard, and that
liars who dispute true runs cost little. [disputes.md](../docs/spec/disputes.md) has the rules.

## What was weighed

None of the options in the last column was built, so they have no measurements.

| Question | Chosen | Not chosen |
|---|---|---|
| Who gets a dispute | Whoever contradicts the replay, and whoever is heard but cannot be compared | Only those who contradict it. An honest provider that is one block ahead, on a tied fork or replaying has signed nothing that the node can compare, and the liars' block would be shown first |
| Finding the block | 256 evenly spread hashes in each answer, which is 8 KB. A night or three weeks takes two answers | All hashes at once are 920 KB for three weeks, from each of 13 liars. Halving takes 15 round trips |
| Judging the bundle | Compare its marked txids with a hash kept from the replay | Replay the block. That needs the ledger at its parent, so each liar would cost a rollback |
| Who supplies the bundle | The disputer, within the dispute's one deadline | Anyone, with no deadline. A liar could then name a block that only pruned providers ever had, and stop the node |
| Where the past is kept | In the ledger's own tables, 64 bytes a block | A log or a marker file beside them. Losing it would make a ledger that rests on proofs pass for one that does not |
| Evidence | The proof, its statement and the whole true bundle | One omitted transaction and its branch. That is 90 KB shorter, and cannot show an invented transaction or a false count |
| How far to go back on evidence | Below every proof | Only below a block that the node knows to be false. That spares the fleet a storm, and leaves ledgers that rest on nothing but a provider's word |
| Latecomers | A dispute holds the node only if it opens in the hearing's first 10 s | Every dispute holds, and 13 liars take turns for 130 s. Or all share one end, and an honest provider that is heard just before it has no time to answer |

A provider that agreed once may dispute later, because it may have been repaired. Only a conviction by a bundle takes that right away. Without that exception, a liar would
cost a block each time its blame lapsed. At first a reorganisation into the proven blocks wiped the convictions too, and in `disputers` seed 5 two liars cost five blocks. Keeping them only until
the next proof failed in seed 17, where a deep rollback replayed a run that had been proven meanwhile. A conviction now lasts until the node has been away.

## What else a false run reaches

The dispute itself was the smaller part. Reading what else consumes a replayed block found four more ways to a wrong figure, or to a lost dispute:

| Way | Fix |
|---|---|
| A node that is killed in its catch-up restarts on the false ledger, and gives that as its last verified figures | The store offers only a ledger whose proofs were confirmed |
| The wallet recorded an invented payment as mined, and never forgets that. In a test it showed 1,070,546 base units for 1,000,546 after the ledger was mended. A marked transaction that moves no tokens changes no ledger hash, so no provider would even object | The wallet takes no transaction as mined from a proven block. Its search fetches the Merkle branch |
| A wallet that had been shown the false ledger kept its copy of the entries when the true one reached the same block: 1,000 KST for 1,500 | A block that is replayed again voids that copy |
| A provider that rations its newest 16 blocks hung up on a visitor that asked for one, and a run may end 6 blocks under the tip. The honest provider would have forfeited | Settled blocks are given to such a visitor |

A second model that read the code then found two more. A provider's agreement still counted after the blocks that it had agreed with were undone, so a false proof
that replaced them was shown during its dispute. And a false run could repeat a wallet's old receipt. That changes no ledger hash, and set the receipt's amount to 0. An effect of
nothing in a proven block now only makes the wallet work the amount out as it does for a block that it missed.

## Giving up sooner

In `day-dispute` the liar answers, and a night's catch-up took 2.3, 5.2 and 14.5 s on cable, DSL and mobile lines, against 2.0, 4.9 and 14.0 s on a good day (medians of 300 modelled nodes). A liar that does not answer costs the deadline, and then the plain blocks.
Plain blocks need nobody's word, so going back early is always safe. We tried giving each answer only 1.5 s more than the catch-up had taken. These are medians with `shun-disputes`, for 20 of 100 nodes in one seed:

| | Fibre | Cable | DSL | Mobile |
|---|---|---|---|---|
| The deadline of 10 s | 12.5 s | 16.0 s | 27.4 s | 61.7 s |
| [The early forfeit](attempts/early-forfeit.patch) | 5.6 s | 9.3 s | 23.8 s | 61.4 s |

It was not kept. Liars that did answer within the deadline now caused rollbacks: in `disputers` seed 0 when the time counted from the dispute's start, and in seed 7 when it counted from each question. A node that had been cut off also gave up too soon.
A rollback ends proofs until a restart, and a slow honest provider could have caused one. The way to overlap the two waits is to fetch and compare the plain bundles during the dispute, without going back. That was not built.

## What remains

One silent liar makes each catch-up by proofs 10 s longer, as one dead provider in a split roster does to a round. A shorter deadline would cut that, and would also cut off honest
providers on bad lines. Liars that answer cost two or three round trips, side by side.

A provider has past hashes only from the snapshot that it started with. It cannot point at a false block below that, though it sees that the ledger is wrong.
Just after an upgrade that is every provider. At first such a provider simply lost, so one backer beat thirteen honest ones. Letting any one of them send the node back would let one liar
switch proofs off. They now win if they are as many as the backers. The price is that a lying half of the roster can cost a node its proofs, and not just a block each.
