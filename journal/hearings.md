# Hearings: one block convicts a false index

A base-coin total waits for every provider that the node hears. A provider kept that say by heartbeats, which cost it nothing, and the wallet could get round a silent one only by [reading every block](unhelpful-providers.md#whole-blocks-without-a-limit).
The aim is that one provider costs a wallet at most 10 minutes and 10 MB. [The search by tables](search-by-tables.md) has since replaced hearings.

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
| And of one that signs no index? | The same, after time to build one | It counts as pruned after two minutes, and signs no ledger hash meanwhile. That was built first, and [let liars hide a payment](bugs/rebuilding-provider-lets-liars-hide.md) |
| How long may a build take? | Five minutes, or less if it lacks under 425 blocks, and 20 ms for each block. The rate is a guess | As long as it makes progress, which a liar can pretend to for days |
| Whose steps clear a debt? | Those against the same rival | Any, so [two liars held hearings with each other](bugs/two-liars-prolong-a-hearing.md) |
| Does a total go back when a provider returns? | Yes, as before, for a bounded time | It stays until a hit is proven. A wrong total would then outlast the honest provider's return |

A liar can make a bucket too large for one step. The walk then goes down a level at a time, and all those steps share one minute. They cost nothing to a side that has shown its entries.

A provider keeps eight more sets of small tries, which take about 16 MB by arithmetic.

## What is left

The guess behind the design was that a provider which is heard can always answer a step, so that a deadline is fair. That is false: statements spread through relays from a provider that no call reaches.
So the aim is met against a provider that defends a false index, or signs the true one. It is missed against one that signs none, or signs a false one and stays silent.

## Why no rule meets the aim

Take a search of N blocks, and a provider P that is heard and current. Of the older blocks it signs no index and answers nothing, for hours. The others agree that the wallet got nothing in them.

| World | P | The others | The chain |
|---|---|---|---|
| A | Lies, or is rebuilding | Are honest | Pays the wallet nothing |
| B | Is honest, and is rebuilding | Leave one payment out of their filters, listings and tries | Pays the wallet in one block, k |

1. P sends the same in both. It has not read those blocks, so no new field or question can make it say more.
2. The others' answers pass every check in both. Their tries are whole, and agree with each other. They can give any block but k.
3. The two chains differ only in one output's script, and in the hashes above it. A header commits to no filter, so only that transaction shows the difference.
4. Any block may be k. A wallet that has read m blocks whole has met k with a chance of m in N, and 10 MB are about 33 blocks.

So a wallet that gives a total in A within the aim gives a wrong one in B, where it hears an honest provider that has the blocks. Promise 1 forbids that.
It must wait for P, or read all N blocks. It can bound its time or its bytes, and not both. Signing waits for neither.

| Cure | Why it fails |
|---|---|
| P's heartbeats carry a hash for each range of its index | It convicts a liar that sends them. A liar sends none instead, and is then the P of world A |
| Monitors hold the hearing | P has nothing to defend, so they see the same two worlds |
| Monitors with full nodes vouch for the index | The total then rests on them, and no longer on any one honest provider |
| The release pins the index's older parts | The blocks since the release remain, and a night is already 150 MB |
| A total that was once given stays until P proves a hit | In B, it stays wrong after the honest provider is back |

One thing would break step 3: a succinct proof that a trie holds every item of its blocks. That must hash every byte of every base block in a circuit, and base coin would then rest on the proof system, which promise 1 rules out.
