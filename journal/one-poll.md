# One poll and one table of providers

A review counted nine versions of "ask all, wait, count", and 13 predicates for whether a provider counts. Each version had its own deadline, and its own idea, or none, of the node's own outage.
Two went with the release vote and the makers' counts. Reading the others side by side showed these differences, which no test had:

- Only real nodes dropped a stale provider's word on a swap's coins. The rule was in the tokio driver, so the model never ran it.
- The wallet's search timed each provider a second time. After an outage of 40 s, a provider that came back slowly had 5 s left of its 45.
- The survey for a bare key ended after 5 s even if the node had heard nobody in them, and the key then counted as unused.
- A sleep used up the second in which honest providers can overturn a liar's quick refusal of a transaction.

## The clock

| Option | Verdict |
|---|---|
| Restart every timer whenever a connection ends for a local reason | A hostile relay can feign that, and would hold totals back for as long as one provider is down |
| A clock that pauses while the node is offline | A provider that had lapsed before a night's sleep would still have lapsed after it, though it may be back and the only honest one |
| **Count from the start of the newest tip round** | Chosen. Every outage that the node notices ends in such a round, and a round bounds its own restarts |

The market's polls keep a hard limit. With a timer that begins again, a maker could complete a swap after its taker had given up.

## Who decides that a provider has lapsed

The first plan gave the search a time at which each provider lapses. But the search can read the table just before the machine notices a sleep, and would then find every provider lapsed.
So the machine decides, and tells the search of each change. The search has no timer for providers' absence any more.

## The vote

The vote took the medians of two sets of voters, and mended the result for absent providers. Now each provider has a ballot, which gives its stance on every block: signed, withheld or abstains.
A block wins if more have signed than withhold. The two forms give the same block, and the tests of the rules did not change.

We kept the four kinds of round. They differ in what counts as an answer, and each difference has a test of a fault behind it.
A record of the asked blocks for each provider would have been plainer than one for all. But a provider that missed only a silence round would then withhold its vote from a block that gets no further round.

## What failed

The first version let a tip round stop waiting for any provider that had been unheard for 10 s. That also ended the 20 s that a stale minority must wait, and the existing test of that rule failed. It applies only when most of the roster agree.

## What is not a poll

The check before a swap is signed waits for any one provider, and its deadline is there to detect the node's own outage. The book's vetting has no early end and only hides rows. Neither gained from the shared type.
