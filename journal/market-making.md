# Many swaps in one block

## The problem

Release 5b2e521 traded only from confirmed outputs, so a maker with one deposit made one swap in a block. Changing a price meant withdrawing the quote, which
broke every swap under way, and their takers paid to cancel.

Fifty buyers each ordered once from such a maker, which re-priced every 2 s. They asked again after a refusal for 60 s, and then one block was mined. All were
real processes on loopback, beside `litecoind` with its default limits on chains, on a busy machine.

| Build, and how the maker re-priced | Swaps in the block | Cancellations paid for | Last swap after |
|---|---|---|---|
| 5b2e521, withdrawing and posting | 1 | 1 | |
| Now, withdrawing and posting | 50 | 0 | 1.1 s |
| Now, changing the quote | 50 | 0 | 0.8 s |

The new build first split its deposit, for 1,510 units, in the block before the buyers came.

`cargo test --test launch crowd -- --nocapture` repeats the last row, after 20 swaps in the block that splits the deposit.

## Chains and outputs

| Option | Swaps in a block | Verdict |
|---|---|---|
| Only split the stock, into 50 outputs or more | One for each output | A payload names about 20 amounts, so it takes three transactions and a block. One swap could then take only a quarter of the stock |
| Only fill from unconfirmed change | 21 | Full nodes stop at 25, and the first taker can take all later swaps down by replacing its own |
| Let each taker pay for splitting the change | 21 in the first block | The pieces share one unconfirmed ancestor, so it helps only later, and takers pay for the maker's convenience |
| **Both: 12 outputs, each with a chain** | 20 at once, and 252 from the next block on | Chosen. Twelve is the most inputs that a share may have, so one swap can still take everything |

In the market's simulated floor, 48 takers who each come back five times make 240 swaps in one block.

No scheme gets 50 from an output in the block that first spends it, because every swap descends from one transaction.

**A wrong guess:** that the shortest chain is always the best one to extend. A taker who comes back pays with the change of its last swap, which joins that chain to the next.
A maker now keeps a taker on the chain that holds its bond's coin.

A maker offers its change only once a provider has taken the swap that made it. The next taker asks providers about that output, and could otherwise get there first.

## Other people's parents

A buyer replays the parents by the token rules, from its own ledger. Amounts can only turn out larger than that replay shows, since an input that it can't see adds to the
remainder. The exception is an entry that a recovery made, so all that descends from one is refused.

Parents are saved with their swap, and not as transactions of the wallet's own. The wallet never learns that a stranger's plain transaction was mined, so it would have
counted as unconfirmed for good. The search watches what they spend, so a replaced parent makes the swap `conflicted` at no cost.

The random test found that each side must walk the same ancestors. A maker had checked an output against all the parents that it knew, and then shown only those that
were saved with that output's own swap. After a reorganisation the two differed.

## Holds

The [first holds](live-swaps.md#the-maker-keeps-no-state) were dropped because anyone could lock a maker's coins for free. A hold now needs an unspent coin, and holds cover at most half the stock.

| Option | Why not |
|---|---|
| Ask providers about the coin before answering | It adds a round trip to every swap, and 14 calls |
| Refuse takers once half the stock is held | Six coins would lock the maker out after all, and a maker with one output could serve nobody |
| Let a taker insist after waiting, as before | In an honest crowd everyone comes to insist, and all but one are refused after signing |

So the coin is checked only for a swap that is still open after a second, and a short courtesy covers the time until then. The courtesy gives way only while some caller has
outstayed it, which never happens in an honest and quick crowd.

A taker who loses such a race signs again with the same coins. The versions exclude each other, so the first needs no cancellation.

## Prices that move

A request names the listed terms, and a maker whose price is now worse answers with its quote. Naming the order's limit would save that round trip, but the maker
would then charge the limit. Taking any firm within the limit has the same fault. Such an answer hides the sheet only until the next one comes, where
it used to count as a failure and hid a busy maker for up to 64 blocks.

A withdrawal could honour firms and reply at once, or reply at once and break them. The first would end the promise that an acknowledged withdrawal signs nothing more, so
the reply waits for the firms instead.

## Giving a quote back

A failed fill can come back: providers may have lied about refusing it, or a fork may remove its rival. Waiting until the failure is final would keep most of a ten-minute quote
off the book. Giving the amount back with no condition lets a taker overfill the quote, which the random test showed after 60 histories. So the amount is traded only by a swap that conflicts with the failed one.
By induction on the last fill signed, no chain then holds more than the quote allowed. That swap also ends the failed one, so the maker seldom pays to cancel.

## Cancelling a stalled swap

The old cancellation outbid the swap, so it could pass the order's `max_fee`. If only the maker's reply had been lost, it also replaced a good swap, and would now take that
swap's descendants with it. A cancellation now costs at most what the swap would have, and so can't replace it. In return, a maker that withholds its signature keeps its option
until the next block, by replacing the cancellation. That is the option that every taker has anyway.

The random test found a maker that put its only coin into cancelling the later of two chained swaps. That could not be mined without the earlier one, which then had no coin
for its own cancellation. A cancellation may now take the coin of what it evicts.

Since it can do no harm, a node makes it at once after a restart, where it used to wait 2 blocks and 30 s.

## Cancellations as the last chain fills

The audit found takers who paid to cancel, with both sides at work, in 7 of 1,096 swaps. Each came as the maker's last chain filled. Tests reproduce three causes.

| Cause | Change | Not chosen |
|---|---|---|
| The taker asked providers once, before the rival's swap had reached them | After `Lapsed` it asks every 0.5 s for 3 s | Waiting after every failure would lengthen a silent maker's option |
| A cluster passed 20 between a share and its settlement. The maker answered `Lapsed`, although nothing had spent the share | That limit applies only when a share is given, and counts the shares that are out | |
| The taker paid with change from a chain that others had since filled, which only the maker could see | The maker signs, and the swap waits for a block | Naming the taker's inputs in its request would change the wire, and two takers could still race for the last place |

The first reading blamed the first cause alone, but no pause helps with the second, where no rival exists.

## Bidding with base coin alone

A listing needs something scarce behind it that any node can check. No lite node can tell that an output is unspent, but a Merkle proof shows that it was made, which cost a fee.
Such a sheet counts as one token, so it can push no real listing out of a full book. Buying one token first would have failed in just the case that matters, an empty side of the book.

## What comes next

- A maker's node never merges outputs by itself. One that has bought from many sellers can sell only its 12 largest outputs in one swap.
- A swap that spends only a deposit which a fork removed for good can't be cancelled. The coin that paid to cancel a later swap on its change then stays tied up.
- Locking the wallet does not wait for firms, so a taker who has just signed pays to cancel.
