# A no stands, and only one roll call outvotes it

[Certificates, notes and one poll](certificates-and-polls.md) have replaced the rules of this page. It records how release 0.6.0 came by them.

**Problem.** The vote added signatures of one instant to silences of another. [Witnesses](votes.md#only-witnesses-outvote-the-absent) tried to show afterwards that those instants were alike, and each mend only narrowed a window.
A dissent also lapsed with 45 s of silence, a sleep or a restart. [The cross-check](../docs/spec/cross-check.md#notes) has the rules that replace both.

## Noes

| Option | Verdict |
|---|---|
| A longer silence before a dissent lapses | A backer waits that out too. Not built |
| Only signed dissents stand | An honest provider needs 10 s to dissent from a withheld block, and a split can come sooner. Not built |
| Bar every silent dissenter, as those that are heard | A relay could get honest providers barred for 1,000 blocks with their old statements, and so could a long sleep. Not built |
| A no only lapses, without a penalty, where the bar would begin | Built first. Liars that showed up every 40 blocks to renew their noes then held a node for ever |
| **It lapses there, and also counts towards the bar if the node has heard its provider since it last woke** | Kept. So does one [whose block is newer than that](bugs/unheard-dissenters-are-never-barred.md) |
| A rival of equal work is a no | An ordinary race and a partition would stop one side for 100 blocks. Not built |
| Keep the signed statements on disk | A signature covers the provider's place, which a new roster changes. The file has the blocks and the provider's clock instead |

A no that a vote has outweighed is spent. Otherwise a provider that froze and died an hour ago would tie with the one honest provider that a later split leaves.

## What a no belongs to

At first a no belonged to a statement, and the next statement replaced it. But an honest provider drops a dissent for three reasons that are no change of mind: its own chain is ahead, its list of four is full, or it has restarted.

| Option | Verdict |
|---|---|
| Providers go on naming dissents from lighter branches | The list of four fills with dead branches, and a restart still empties it. Not built |
| A no outlasts a statement only while its branch is lighter | It leaves the other two reasons. Not built |
| **A no belongs to its block, and only a signature on that branch takes it back** | Kept |
| Drop a no once it is spent | Built first. A restart then took a relayed copy of it for a new one |
| Keep the dissenter's tip beside its noes, to measure the lead | The file would change with every statement. The lead is measured against the best chain without the block instead |

## The other side

Four rules asked whether the dissenters' chain was alive, and each looked at other tips. A stale or missing tip made a live chain look dead. They now share one *rival*, which is the best chain without the disputed block, whoever has signed it.
A no saves its rival's work, up to the branch's own, so the file changes only while the disputed branch grows.

A stranger with a twentieth of the hash power can now keep frozen providers from being barred. Liars could always do that by signing its blocks.

## A lost record

| Option | Verdict |
|---|---|
| Reserve the file's space, and write in place | It fails on file systems that copy on write, and does nothing for a file that can't be read. Not built |
| Refuse to start | A damaged file must cost only time. Not built |
| Distrust the record after every crash | Each crash in an outage of half of the roster would stop a node for 100 blocks. Not built |
| **Rename the file when a write fails, and take every unheard provider to have said no** | Kept. Beside a minority alone, such a node shows no new block until the branch leads by 102 |

The first form put that no on the first block above the last verified one. A lost record leaves only the release verified, so the no was spent at once on any chain of over 100 blocks. A second one now lies just under the last block that was mined before the start.

## The roll call

| Option | Verdict |
|---|---|
| Any answer to the call counts | TCP and QUIC send a lost dial again for 8 s, so backers that take turns all answer the same call. Not built |
| Only dials that connect within a fixed time count | A node behind a slow proxy would never count a yes. Not built |
| Two calls in a row, and only those that answer both | It doubles the dials, and turns of the right length pass it. Not built |
| **Dials count together if each took about its provider's usual time. A late one counts alone** | Kept |
| A nonce in one datagram | It is exact, and far cheaper. It changes the wire, and was left for later |

The kept rule tells instants apart no better than 100 ms and half a dial's time. Backers that are all in reach within that time count as one group, as in [K11](bugs/K11.md).

**The tests of the line stay, though no yes rests on them any more.** The backers' answers show that the line worked when the call left. They do not show that it still worked while a slower provider's dial was under way,
and a start beside a stale majority has no roll call to lose. `a_line_that_goes_silent_after_the_first_answers_costs_no_provider_its_say` is such a case. A test now dials a provider that has answered the roll call, if it has no relay.

## The price

Nothing changes for a block that most of the roster sign within 3 s, but for one small file write.

| Case | Before | Now |
|---|---|---|
| Half of the roster are down | Relays carried the backers' word | Each node visits two backers for each block, and one more for each no. A node that can dial none shows no new block. A full fleet's load was not measured |
| The same, and one provider lacks the block | 10 s | Until it signs the block, or two more lie on it |
| The same, and the only backer takes 9 s to answer | 10 s | 12 s |
| A liar rejects each new block, and builds on none | The node trailed by 1 until it discounted the liar | By 2, since the earlier noes stand |
| A minority dissents, and dies | 45 s | Until two more blocks lie on that one |
| As many providers as the node can reach say no, and die | 45 s | Until one of them is heard, the roster drops them, or the branch leads by 102 |
| A start with half down and a no standing, where a needed backer takes 2.5 s to dial | 10 to 20 s | Between 2 minutes and 200 s, while the node learns that time |

## The check

All figures are from builds of the dev profile, at the commit that added these rules.

| Check | Result |
|---|---|
| 50,000 fresh drawn runs of splits, sleeps and restarts (`SPLIT_SEEDS` from 1,000,000 and 2,000,000). Honest providers answer at once, and no split leaves more backers than them | None showed an invalid block, and all then followed the valid chain |
| 9,300 fresh runs of `lab faults`, in all families | No wrong answer. One node [stayed unsynced](bugs/dead-providers-no-holds-node.md) |
| `providers-vanish` with 300 modelled nodes, one run each | The p99 waits are as before: 1.53 s with all providers, and 10.26 s without most |

Testers then found gaps that no drawn run had met, such as [a majority that recants](bugs/recanted-majority-spends-its-own-noes.md). These runs came after those fixes.

| Check | Result |
|---|---|
| 50,000 fresh drawn runs, from seed 6,000,000. As many from 5,000,000 ran just before the fixes | None failed |
| 11,000 fresh runs of `lab faults` in all families, from seed 9,200,000, on a release build. The goal was 30,000, and time ran out | None failed |
| A real node behind a proxy whose calls take 0.3 to 1.2 s, with 8 of 14 providers down and one frozen | Synced 10 or 11 s after the third block, in three runs. Release 0.5.0 took 11 s |
