# Hearings: one block convicts a false index

A base-coin total waits for every provider that the node hears. A provider kept that say by heartbeats, which cost it nothing, and the wallet could get round a silent one only by [reading every block](unhelpful-providers.md#whole-blocks-without-a-limit).
The aim is that one provider costs a wallet at most 10 minutes and 10 MB. [The manual](../docs/search.md#a-commitment-that-nobody-opens) has the rule.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| What does a provider owe? | Four steps of a bisection, of a few KB each | Its lookups within a deadline. An honest provider in a crowd would miss that |
| How deep is a step? | Eight levels, and then a whole bucket. The wallet hashes the bucket itself, so a false sketch can't be defended | Four levels, which give a liar nine deadlines |
| What does the rival answer for? | The accused's heights, from its own tries | Its own commitment, which may end 8 blocks later and share no new part |
| When does time count? | Only in a round that the rival has answered | A deadline on the clock, which the node's own outage would use up |
| What clears a debt? | A deeper step than any before against that rival | Any answer, since a liar would sign a new commitment and begin again. A limit on the whole hearing, since lying rivals would use it up by giving up in turn |
| How does a step travel? | Directly, and through one relay | Only directly, which dismisses a provider that the node hears only through relays. In statements, which have no room for a wallet's question |
| Is a provider excused in a short search? | No. Up to 1,024 blocks are read whole, which keeps promise 1 and misses the 10 MB | Yes, and after 16 whole blocks at the tip. That was built first, and testers showed wrong totals beside a busy honest provider |
| What becomes of a provider that defaults in a long one? | It keeps its say, and its blocks are read whole, as in 0.5.0 | It is excused. That was built first, met the aim, and [gave wrong totals](bugs/long-search-can-excuse-honest-provider.md). The total stays unknown and no block is read, which would let one liar hold every wallet that had slept for 18 hours |
| And of one that signs no index? | It counts as pruned, on its own word. That is saved, and it keeps its say on new blocks | It lapses. That would cost each start two minutes |
| Does a provider without an index sign ledger hashes? | Not after 40 s. It then counts as one that replays, which promise 1 allows for | Yes, which was built first. It kept its say on new blocks, but a provider that looked current could then be excused |
| Does a total go back when a provider returns? | Yes, as before, for a bounded time | It stays until a hit is proven. A wrong total would then outlast the honest provider's return |
| Must helpers open their own commitments for an excused provider? | No | Yes. Liars can commit to a false index, so it adds 22 MB to a restore and no safety |

A liar can make a bucket too large for one step. The walk then goes down a level at a time, and all those steps share one minute. They cost nothing to a side that has shown its entries.

## What it costs

An honest provider that is building its index has no say on the blocks that it lacks. If it is the only honest one, [liars can hide a payment there](bugs/rebuilding-provider-lets-liars-hide.md) until it has them.
Whole blocks found such a payment before, if some liar gave them. The total counts the provider in `unheard_providers`, and is corrected when the provider answers.

A rebuild costs a wallet up to two minutes. Nodes also lose that provider's check of their ledgers meanwhile. So that a new network can start, a provider goes on signing while no other commits to more blocks. Wallets excuse it only beside one that does. A provider keeps eight more sets of small tries, which take about 16 MB by arithmetic.

## What is left

The guess behind the design was that a provider which is heard can always answer a step, so that a deadline is fair. That is false: statements spread through relays from a provider that no call reaches.
So the aim is met against a provider that defends a false index, signs none, or signs the true one. It is missed against one that signs a false index and stays silent:

- It can [cost a wallet far over 10 MB](bugs/silent-provider-costs-whole-blocks.md).
- Where the wallet reads no whole blocks, it [holds the total](bugs/false-commitment-holds-long-search.md). That file has the cure to try next.
