# Asking providers about outputs

## The problem

`Query::Unspent` gave one bool for a list of outputs. Two bugs needed more. A maker could not see that a taker's coin had a cheap unconfirmed parent ([K15](bugs/K15.md)). And a node could not ask
which of a page of offers were gone ([large-spend-leaves-offer-listed](bugs/large-spend-leaves-offer-listed.md)). `Query::Outspends` now gives a state for each output, as Esplora's `outspend` does, and one shortfall.

It does not name spenders. Nothing needs them, and Litecoin Core 0.21 has no call for that.

## What the ancestors lack

| Way | Verdict |
|---|---|
| The taker pays for all its ancestors as if they had paid nothing | Behind a chain of 20 swaps, that is ten times the usual fee |
| A quote that names its rate takes only mined coins | Tokens that were just bought could not be sold to it, and the default rate could still be evaded |
| The taker proves each ancestor's fee | It needs nobody's word, but wallets don't know what other people's ancestors spent |
| Each output's answer has its ancestors' total fee and size | This was the first plan. A taker defeats it with a grandparent that overpays, which is mined alone and leaves the cheap parent behind. Shared ancestors also count twice |
| Add up what each ancestor lacks by itself | A parent that its child has paid for would be charged again to every later swap |
| **The provider leaves out what a miner would take at the rate, and gives what the rest lack** | Chosen. It takes one batch of `getmempoolentry` for each generation, and one batch for mined coins |

## Whose word counts

One provider's yes is enough, on both sides, as it was for the bool. Going by most providers would keep one colluding provider from helping a cheat. But every swap would wait for the
median provider instead of the quickest, and a lying majority could stop all live swaps, where one honest provider must be enough.

The earlier objection was that one liar can tell the two sides different figures. It can, but that costs a taker a cancellation only if its ancestors really are too cheap. A liar could already do as much
by calling a spent coin unspent.

A taker that hears of a shortfall signs nothing, and does not raise its fee by itself. So no provider's figure ever sets what a wallet pays. The wallet already pays for its own cheap parents, and by default
a taker pays twice the least rate, so honest takers should seldom meet this. That was not measured.

## The book

| Way | Calls to each of 14 providers for a block, with 10,000 open books, by arithmetic |
|---|---|
| Larger proofs of spends | None, but every relay carries up to 100 KB for each, and pruned blocks give none |
| Ask every provider about the shown rows | 10,000 |
| **Ask one at random, and all only about what it lacks** | About 710, and as many again for each provider that is down or lies |

The last two show the same rows, since one yes is enough. A node whose trader is not looking asks nothing. An offer that is hidden is asked about again after 1, 2, 4 and up to 64 blocks, in case a fork has
brought it back, so a dead offer at the top of the book does not keep every page calling everyone. Hiding changes only what is shown: orders ask for themselves, so liars gain nothing by it.

## What was kept

The plan was that this would also replace three mechanisms. It replaces none of them.

- `SpendWatch` waits for a rival that has not reached the providers yet. No richer answer can tell of that.
- `Probe` tests that a provider's full node answers. A question with no outputs would not reach the full node, so its coin is still made up.
- Proofs of plain spends free the slot on every relay, and hold against any number of liars. The new answer does neither.

## Checks on real nodes

Beside `litecoind`, a taker whose coin had a parent at 1 unit a virtual byte and a grandparent at 500 was refused before it signed at a maker's least rate of 50, and traded at 90.

Three scripted takers, with a made-up coin, an impossible value and a false fee rate, still get nothing from a maker. Their scripts speak the wire, and needed two changes and no other: version 6 in the greeting,
and 8 bytes for a provider in a sheet's routes.
