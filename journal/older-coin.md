# Base coin from before the genesis

A restore [left out](bugs/restore-misses-coin-before-genesis.md) what its words had received before the token existed. [The manual](../docs/search.md#before-the-genesis) has the rule that replaced that.

## Options

| Option | Verdict |
|---|---|
| Give no base-coin total after a restore from words | It was built and taken out. Every trader who restored lost a right total for good |
| Mark the words that Kestrel makes, or ask the owner | Released words have no mark, and programs that follow the manual answer no question |
| Have providers run `scantxoutset` | Its answer has no proof. It also gives away the wallet's keys, and holds a full node for minutes |
| Index only the outputs that were unspent at the genesis | A liar could prove a payment that was spent before the genesis, and no honest provider could find the spend |
| Start the one search and its commitments at taproot's start | Every node would need those headers. Each upgraded provider would also hold all restores, and send them for whole blocks, while it indexed |
| **A second index, and a second search with a bounded wait** | Chosen. It uses the same segments, lookups and proofs. [K7](bugs/K7.md) is what the bound leaves |

The older headers need no check of their work, since each is the parent of one that the genesis descends from. The wallet keeps none of them.
It keeps no proof of such a coin as a stake either, because no other node could check it.

When older blocks bring a coin, every provider is searched again for its spend, on both sides of the genesis. Otherwise a liar could show a payment late and hide what became of it.
For the same reason the wait has [no bound](bugs/silent-provider-holds-older-coin.md) while such a coin seems unspent.

## What it costs

These figures are arithmetic for Litecoin with a million such blocks. None was measured at that size.

| Who | Cost |
|---|---|
| A provider | It reads those blocks once, and keeps 4 to 8% of their size on disk. It holds their hashes in 32 MB, and asks its full node for them at each start |
| A restore | 16 more lookups at each provider, which doubles those of two years. Its base-coin total waits 45 s for a provider that ignores wallets, and is then called unsure |
| A restore that finds such coin | Up to 85 MB of headers. A liar that knows one of the wallet's addresses can cause that too, once for each start of the node |
| A wallet that an earlier release restored | It has no base-coin total, and its plain deposits have no amounts, until one provider has indexed those blocks |
