# Base coin from before the genesis

A restore [left out](bugs/restore-misses-coin-before-genesis.md) what its words had received before the token existed. [The manual](../docs/spec/search.md#before-the-genesis) has the rule that replaced that.

## Options

| Option | Verdict |
|---|---|
| Give no base-coin total after a restore from words | It was built and taken out. Every trader who restored lost a right total for good |
| Mark the words that Kestrel makes, or ask the owner | Released words have no mark, and programs that follow the manual answer no question |
| Have providers run `scantxoutset` | Its answer has no proof. It also gives away the wallet's keys, and holds a full node for minutes |
| Index only the outputs that were unspent at the genesis | A liar could prove a payment that was spent before the genesis, and no honest provider could find the spend |
| Start the one search and its commitments at taproot's start | Every node would need those headers. Each upgraded provider would also hold all restores, and send them for whole blocks, while it indexed |
| A second index, and a second search with a bounded wait | It was built first. The bound [let liars hide a payment](bugs/K7.md), and stopped no liar, who could hold the later blocks instead |
| A commitment of its own in each statement | Every statement would grow, for a hash that never changes |
| **The same search with no bound, and the second index as the commitment's oldest parts** | Chosen. It uses the same segments, lookups, tries and openings, and statements keep their size |

The older headers need no check of their work, since each is the parent of one that the genesis descends from. The wallet keeps none of them.
It keeps no proof of such a coin as a stake either, because no other node could check it.

When older blocks bring a coin, every provider is searched again for its spend, on both sides of the genesis. Otherwise a liar could show a payment late and hide what became of it.
For the same reason even a stuck provider keeps its say while such a coin seems unspent.

A helper's proofs could leave a transaction out, and the wallet keeps no strangers' transactions to count them by. So it reads the whole block of any opened hit that its own transactions don't explain.
No hearing judges the older parts. A false one is treated like a missing one, since [a liar could sign none anyway](hearings.md#why-no-rule-meets-the-aim).

## What it costs

These figures are arithmetic for Litecoin with a million such blocks. None was measured at that size.

| Who | Cost |
|---|---|
| A provider | It reads those blocks once, and keeps 4 to 8% of their size on disk. It holds their tries in 62 MB and their hashes in 32 MB, and asks its full node for the hashes at each start |
| A restore | 16 more lookups at each provider, which doubles those of two years. Its base-coin total waits for the slowest provider to index those blocks |
| A restore beside a provider that ignores wallets | 31 openings for each such provider, and the headers down to any stranger's hit among them. If that provider commits to none of those blocks, [28 hours and then 300 GB](bugs/silent-provider-holds-older-coin.md) |
| A restore that finds such coin | Up to 85 MB of headers. A liar that knows one of the wallet's addresses can cause that too, once for each start of the node |
| A wallet that an earlier release restored | It has no base-coin total, and its plain deposits have no amounts, until every unpruned provider that it hears has indexed those blocks |
