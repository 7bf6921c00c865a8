# A provider that dissents from every block

## The problem

One dissent holds a block back until its branch leads by 3. A provider that rejects each new block, and signs that block when the next one comes, never meets that lead. In `day-dissent` it kept every node a block
behind for good. Its first block can't be helped, since a true dissent looks the same. The aim was that the later ones cost nothing, also for a node that has just woken and saw none of them.

## The options

| Option | Verdict |
|---|---|
| Ignore a lone dissent | One honest provider could no longer keep a node off an invalid block. Not built |
| Remember a withdrawn dissent, and overrule it at a lead of 3 | An overruled provider has its say back once the block is replaced. The scenario's reorganisation replaces every block that the liar rejected, so it would hold the new tip. An overruled dissent also opens no dissent round, and a peer's evidence should not have that power. Not built |
| Count only dissents that the signer has contradicted, by building on the block | No honest objector ever does that. But a liar can stay at an old tip and name each new block, which holds just as well. Not enough alone |
| **Count those, and also those that are outweighed by 3, for as long as they are** | Kept. The count takes away only the hold of 2 blocks |
| One count for both grounds | A miner can make every honest provider lack three blocks, by announcing them 10 s early. Their rejections must survive that. Not built |
| Push the evidence with each `Welcome` | By arithmetic, 1,100 arrivals a second would cost each provider 5 Mbit/s for each liar. The node would also have to keep statements whose headers it lacks, and a hostile relay could fill that store. Not built |
| **Ask when a dissent holds** | Kept. The node then has the headers, and judges the answer at once. The round trip overlaps the download of the blocks |

One false rejection is forgiven, because an operator may have used `invalidateblock` by mistake.

## Base-coin totals

A total waits 45 s for a provider that lacks its block, since that one may be the only honest one. A provider that rejects the shown block will not have it in 45 s either. So it lapses at once, but only
if it has built on two blocks that it had rejected, since [a miner can outweigh true rejections](bugs/miner-frames-honest-objector.md), and only while it rejects that block. A repaired provider counts again with its next statement.

The same would be wrong for `lacking`. An honest provider whose full node is always 20 s late has just such a record, and it does get the block. So `false-lack` holds no KST, and holds totals as any late provider does.
The lab's `false-dissent` had no ground. It now says `rejected`, which is what a dissent meant in the manual, and `false-lack` is the other half.

## Results

These are p99 waits for KST in the model, with 300 nodes and seed 1.

| | After a nap | After a block | After a reorganisation |
|---|---|---|---|
| `day-dissent`, before | 40.8 s | 41.2 s | Never |
| `day-dissent`, after | 2.30 s | 0.63 s | 1.30 s |
| The same with `false-lack` | 5.20 s | 0.80 s | 1.26 s |

The scenario's first naps end 5 s before a third lack has proved false. With this change alone, both totals took 2.03 s after a block, since wallets still visited the liar for the block before its dissent.

In a later run with `false-lack`, both totals had a p99 of 5.6 s after a nap and 1.53 s after a block, which miss the scenario's 3 s and 1.2 s. The block's miss [has since been fixed](unhelpful-providers.md#frozen-providers-and-held-tips).
Discounting after two lacks should end the nap's, and would sooner cost an honest late provider its hold on a block. That was not done.

## What remains

- An honest provider that has lacked three valid blocks no longer holds back, by itself, an invalid block that its backers withhold. Those backers still need most of the votes.
- A liar holds back its first 2 blocks by rejecting them, and 3 more by lacking them. If it never builds on them, each count takes one block longer. It can do that again after 1,000 blocks without a false dissent.
- A provider that dissents only in its answers to leaves' nonces leaves no evidence with relays. Its next heartbeat replaces the answer, so it adds about as much to a wake as one that stalls. Leaves could hand such answers
  to their relays, which would not shorten that bound.
- A node that wakes after a reorganisation can't use evidence about blocks that were replaced. Nodes keep five dissents, so that matters only after a deep one.
- The record is in memory. A node that restarts asks its hosts again, and if all of them are hostile, it counts for itself.
