# Live swaps

[Many swaps in one block](market-making.md) has since replaced the seals, the holds, the rule on confirmed tokens and the cancellations that are described here.

## Who signs first

Whoever signs first gives the other a free option, which costs a fee to end. If the maker signed first, a swap would take one
round trip, but any stranger could make it pay that fee again and again. So the taker, who chose to trade, signs first.
A swap is one round trip for the maker's coins and one to settle.

## The maker keeps no state

The wallet's first version reserved coins and saved an item for every request (c85167e). Requests are anonymous and free,
so one peer could have kept all of a maker's coins locked and grown its file without end. Now a share is sealed with a keyed
hash and comes back with the proposal, and the first write is the signed swap. Coins are held in memory for 2 s to spare
honest takers a race, and a taker that has waited that long may insist.

That left the state `negotiating` with nothing to describe, so it went to the quote itself. A quote is then cancelled,
keyed and recovered after a crash like any other item, and shrinks in the same write as the signature that fills it. The
bot showed the catch: cancelling an item whose last part has just been filled would race that swap. `withdraw` does not.

Checking the maker's totals turned out not to be enough. A taker could pay the right sum in crumbs, to a key on the wrong
branch, or in a transaction too cheap or too odd to be relayed, and keep it as an option. The maker now requires exactly
its own inputs and outputs, a least fee rate and a standard shape.

## Asking the providers first

A lite node can't see the mempool, nor whether another party's base coin exists. Without asking, every buyer of the best
offer signs for it until the next block, and a false input uses up a maker's quote or costs a taker a cancellation. So both
sides ask all providers, and go on at the first yes. Liars can then only remove the protection. The call opens the
connections that the swap needs next, so it adds one round trip to a take.

## Prices without reports

Gossiping trade reports was rejected: they can't be checked, and a node that has just started would have no history. Live
swaps were instead given the layout of a taken offer, so that any node reads prices from bundles that it already holds.

## What the scenario found

- With a tenth of the relays dropping calls, each call to a maker tried its routes from the start, at 1 s for each bad one.
  The slowest of 86 live swaps took 8.4 s to reach a miner. A taker now keeps to the route that answered.
- A maker that was a moment out of sync refused a signed proposal, and the taker paid to cancel. It now asks again first.
- On an overloaded machine, 583 of 586 takes were passed over as spent: six liars said no at once, and the honest providers
  needed more than the 1 s that a no allowed them. A no now counts only when it outnumbers those still to answer.
- The audit at first closed the books when the mempool was empty. Under load five traders still had a cancellation on its way,
  and a history can't say which of such an item's fees are paid. It now mines until no trader has anything unconfirmed, or for 10 blocks.
  An item still open then is named in the output, and fails the run only if the figures differ.
- Runs at 200 and 600 nodes broke promise 5, and the fault was the record's. A cancelled item names its cancellation, which is
  unmarked if it moves only coin, and the record lists only marked transactions. Just those entries are now left out.

## Takers who crowd one quote

At 500 traders (seed 7), 33 of 359 swaps with a random quote ended in a cancellation that the taker paid for, and 39 of 80 with
the best bid. The record does not say why. The likely cause is that takers who insist are given the same coins, and all but one are
refused after signing. A maker could instead name the winning swap in its refusal, which already ends the option once it is mined.

The p99 of a take at that size was 8.1 s against a median of 0.3 s, on a saturated machine. How much of it is the product's is not known.

[Later work](market-making.md) ended those cancellations, and let takers spend unconfirmed change.

## A sale that stopped short

The page's test sold 40 KST and got rid of 19. The best bid had 19 left and took the seller's only token output, whose change could not be
sold before the next block. The preview had shown two swaps. Letting takers spend unconfirmed change would make the maker trust a transaction
that it can't see. So an order now plays its rows against the wallet's outputs, and prefers the row that strands least.
