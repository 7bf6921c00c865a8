# Whom a wallet's figures wait for

## The problem

A header proves that a transaction is in a block, and never that none is. So a base-coin total is right only if an honest provider has been searched up to its block, and the
wallet can't know which provider that is. It used to go by [most of those that answer](wallet-coverage.md), and quick liars could make it state a wrong total.

## Options

| A block counts once it is searched with | Verdict |
|---|---|
| Most of those that answer | Wrong totals. It stays as the rule for signing, where an error only gets an order refused |
| Every provider of the roster | One dead machine would stop every total for good |
| Any provider that sends the whole block | It needs no honesty, but one staller would make every wallet download the chain |
| **Every provider that the node hears, with 45 s for one that has gone** | Chosen |

Failing to answer is no way out of that set, or an honest provider's bad moment would be the liars' chance. A provider leaves it by being blamed, by 45 s of silence, or by signing
for 45 s more, once it is late or behind, that it lacks the blocks or has yet to replay them. One that returns takes the figures back to its own place. One that has only just gone holds them where they are, so a
provider that has been dead for a month does not cost each start a month-old total.

## What it costs

- One provider that is heard and never answers holds every wallet's total at an older block, or at unknown after a restore. The CSV is refused, and newer deposits of base coin read `waiting` and [have no amount](bugs/hidden-batch-reads-as-receipt.md) in the history. KST and orders go on.
  The wallet can't tell it from the one honest provider on a bad line. The maintainer's cure is to drop it from the roster.
- While a provider is dead, the total is up to 45 s older after each start or wake. A frozen one does the same, and once when the node first shows a block that it lacks.

## What no wallet can do

In one world a provider is dead, and the others are honest and show no payment. In the other it is honest and cut off, and the others hide a payment. The node gets the same bytes in both. It must give a total
in the first at some time, or one dead volunteer would end all totals, and so it gives a wrong one in the second. The same holds with "frozen" and "honest with a stuck full node", and with a provider that has pruned the blocks.
`unheard_providers` counts those left out.
