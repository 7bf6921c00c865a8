# outvoted-provider-misses-false-release: a false release passes if most providers that answer share its entries

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`, `tests/snapshot.rs::no_provider_signs_a_false_release_even_if_it_started_from_that`
- **Found by:** a model that fixed N8

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

It is what remains of [N8](N8.md). Providers that started from a false release, or lie, can outvote one that has the true entries.

These parts are fixed.

| It showed as | Now |
|---|---|
| A node confirmed if no provider gave a digest in 10 s | It waits for one |
| One agreeing digest confirmed if the other providers refused or took over 10 s, and their answers were dropped | Every answer counts. The node waits 30 s or more while providers that it hears could still outvote those that agree |
| A provider asked nobody, so it showed a false release's balances and vouched for them for good | It compares as a node does. One other provider's dissent makes it replay the history, and it stops if the release is false |
| A majority could vouch for a release that contradicts itself, such as one with a misreported spend or extra tokens | The digest's pass works out the supply, balances and postings from the rows. A ledger that differs is disputed, whatever the votes |

So one honest provider with the true entries now takes a false release off every other honest provider, in the time of one replay.

**The two worlds.** Fourteen providers have the same ledger hash. Thirteen give the node's digest, and one gives another.

- In the first, the release is true and the one lies.
- In the second, the release is false, the one is honest, and the thirteen lie or have yet to finish their replay.

The liars of each world do what the honest providers of the other do, so a node gets the same bytes whatever it asks, short of the whole history. An archive changes nothing below that.
The brief says that users never download the history and that one bad source must not stall the network, so the node must go on in the first world. It therefore goes on in the second.
A provider that is heard and gives no digest is the same case: it is either honest and slow, or a liar that would hold the node for ever.

**What lost.** If any single dissent started a node's replay, one liar could make every node download the history. `--verify-release` does that for one node.
If a node kept asking while anyone dissents, one liar would cost every node a pass over its ledger at each start, and a replay whenever most providers are down.
So a node that a misled majority has vouched for keeps the false entries until a corrected release is pinned.

**The cost.** A node that can't get digests from half of the providers that it hears starts 30 to 45 s later. One liar can make each provider that started from a release replay the history, once for each release.
Until it has replayed the history, a provider makes a pass over its ledger at each start and every 10 minutes. The check of a ledger's records against each other adds no pass, but four short hashes for each entry at most. It has not been timed at full size.

**Why it stayed open.** What still passes is a release that keeps the supply and agrees with itself, such as one that gives one owner's tokens to another. The tests now forge that kind.
An [independent reading](../changed-checks.md) found a way to tell the worlds apart for it without the whole history, and that has not been built.
The two sides could halve their digests down to one entry, and an archive could prove that against the ledger hash that all sign. Today's hash takes each block's changes whole, so a short proof needs a new hash,
and with it new pins, stored tables and signed statements. That was too large to do safely in the time left.

The check also covers [a release's indexes and headers](false-index-passes-every-check.md).
