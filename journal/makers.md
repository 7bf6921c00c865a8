# Sleeping makers, joined chains, ladders, and selling with no coin

## Sleeping makers

Three makers that had just gone to sleep cost an order 7 s, and its preview as much again. Their hosts can't tell for many seconds, so only the taker can decide.

| Option | Verdict |
|---|---|
| A time-out of 1 s | It shuts out every maker behind a slow line, and every maker if the taker's own line is slow |
| Ask several makers for shares at once | Each unused share keeps an output from other takers for 2.5 s |
| Ping 12 makers with every order | It saves 0.4 s, for up to 36 more connections in each order that needs none |
| **Leave a maker after 1 s only if another row will do, and only if a provider has answered four times as fast** | Chosen. It costs 1.4 s for up to 13 sleepers |

The price is that an awake maker who takes over 1 s to answer a ping loses the order to a worse row within the limit. The awaited maker is pinged too, since its share also waits for its providers.
A first version sent that ping with every request, which gained nothing and gave makers half as many requests again.

Commands preview first, and would have waited twice. Remembering who was silent would bring back the old fault, that the taker's own outage hides the best makers. So the next order inherits only the pings that are still open,
which say that a maker is silent up to this moment.

`cargo test --test launch makers -- --ignored --nocapture --test-threads 1` measures this and the next section on real processes. On loopback, on a saturated machine, six purchases took 0.07 to 0.14 s,
and 1.48 to 1.53 s past three frozen makers, by the API or by a command with its preview. In the model's home world a live swap has a p50 of 0.60 s and a p99 of 1.14 s. Sleepers were not played there.
The sum suggests that the slowest lines are near the target of 2.5 s, less the connection that the ping has opened.

## Keeping chains apart

Six takers got 62 to 79 fills from a maker with 12 outputs, and then all of its stock was `waiting`. The first guess was one taker with a long chain. That is real, but the simulated floor
gave the same figures with no such taker, once each had several coins.

| Cause | Change |
|---|---|
| The maker keeps a taker on the chain of its bond. The bond was the taker's largest coin, and it pays with its smallest | The bond is by the input that the swap will have |
| While the chain's output was promised or had no verdict, the maker used a confirmed one. One quick taker so joined all 12 | The taker waits, unless that output is held for the full 10 s |
| A taker does not see others lengthen its chain, and went on with fresh outputs once the maker's own had stopped at 21 | That output serves it up to the full nodes' 25. Then the maker says `FullChain`, and the taker tries another coin |
| A taker's own parents counted against every piece of an unmined split | They count only against what descends from them |

Each coin of a taker can pay for 21 swaps in a block, so six takers with one coin each can't pass 126.

| Coins of each taker | Fills in the simulated floor, before | Real nodes beside `litecoind`, now, in two runs |
|---|---|---|
| 1 | 126 | 126, 126 |
| 2 | 105, and the ask is gone | 232, 232 |
| 4 | 71, and the ask is gone | 241, 221 |

The four changes were measured only together. The second and the fourth have tests of their own. A stock in one output still waits whole after a taker with a long chain.

## A ladder

| Option | Why not |
|---|---|
| A batch of posts, changes and withdrawals by id | A bot must track 64 ids, which change as quotes fill |
| Withdraw all, and post anew | At two changes a second the history grows by 128 items a second, and takers' rows lose their ids |
| The call replaces all of the wallet's quotes | It would end quotes that were posted by hand, or by a limit order |

So quotes are marked as the ladder's, and paired by rank. They share one fee budget: 64 budgets would each be too small for a split, and together too large.
Listing the quotes used to walk the stock's chains once for each quote, and now does so once for each side.

A change writes one record and one event for each quote, and lists the whole sheet again. Neither was made smaller.

## Selling with no coin

The taker takes the fee out of output 0, and the maker sees nothing new. Having the maker pay the fee, for a lower price, would have changed the share and the meaning of a limit.

- The chart reads the price from output 0. No layout can keep that whole, since the seller's outputs add up to less. Such a sale's change is exactly the dust amount, and the chart leaves out swaps that end so.
- Such a seller can't pay to cancel, so a maker that stalled would have frozen its tokens for good. The wallet now abandons the swap, which frees its inputs in the view. The maker's option lasts until they are spent, or coin arrives.
