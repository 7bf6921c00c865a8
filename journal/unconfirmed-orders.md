# Orders on top of unconfirmed transactions

Three faults against `litecoind` had one root. The wallet decided in four places, each in its own way, what its unconfirmed transactions meant:
for the balance, for choosing coins, for the history and for sending.

- A payment spent the change of a purchase. Another buyer outbid the purchase, and the payee got nothing.
- A payee spent a payment at once, so full nodes refused its bump. The history showed only the refused version, and the live one was no longer sent.
- After `sell 300` the balance read 9,700 in all and 9,400 spendable, with 300 on no line.

## One footing for each transaction, one line for each output

`pending.rs` gives each unconfirmed transaction a footing, which its children inherit, and `coins.rs` sorts every output into one line.
The balance sums those lines and orders draw on them, so the two can't disagree. `pending` is the difference between the lines and the total,
where it had been a sum of its own.

| What may spend the change of a swap | Outcome |
|---|---|
| Anything, as before | A stranger can make a payment vanish, for the price of outbidding a purchase |
| Nothing | An order of 8 swaps from one coin would take 8 blocks |
| Anything, and a lost payment is signed again | Needs the wallet to be unlocked and online just then, and the payee sees a transaction disappear |
| Only swaps and cancellations (chosen) | A swap that is lost with its parent fails whole, and a lost cancellation is already made again. A payment may wait one block |

An offer's cancellation looks like a payment to oneself. But anyone who holds the offer's text can outbid it,
so it is contested too. The rule cost some test fixtures a block between a purchase and the next offer.

## Refusals choose among versions

[What can still be mined](what-can-be-mined.md) has the rules that now decide this.

Providers may lie, so their refusal ends nothing. It only ranks an item's versions: the newest that they accept is shown, counted and sent.
A payment whose cancellation is refused is shown and counted but not sent again, since the trader no longer wants it. Only the refusals of what is no longer sent are saved.
A restart sends the newest version, hears the refusal again, and then sends the one before it.

## Holding an order to its preview

Pinning the fee rate did not pin the fee: a maker with 180 outputs turned a preview of 700 into 1,912 paid.

| Option | Why not |
|---|---|
| Keep the previewed transaction, and sign just that | State to expire, and a live swap has no transaction until its maker answers |
| Ask the maker for its share during the preview | It holds the maker's coins against the order that follows, and the share may differ by then |
| Cap the fee at the estimate | Nobody could ever buy from that maker |

So the order carries the worst that was agreed. For a live swap the preview funds a stand-in share with the code that funds the real one, and adds the
most that a maker may bring. In the test with 12 inputs, the fee is over twice the likely one and within that bound. The bound stays out of the idempotency
key's hash, which keeps the keys that 5b2e521 saved valid.

## Speeding up and stopping

A cancellation whose item has descendants must pay for them too (BIP125, rule 3), and they die with it. Signing them again on top of the cancellation
would keep them, but not a live swap or an offer's text. So the trader agrees to the list of items that stop.

Where no replacement is possible, a child pays for its parent. It is an ordinary item, so restores and the CSV need no new case. A sweep has no change
and no other coin, so its fee comes out of the amount. A payment that merely happens to have no change looks the same on the chain, and its payee must
not get less, so the wallet records which it was.

## Unconfirmed tokens in the check before signing

The check took an unconfirmed output's tokens from the wallet's own record, and dropped whether a recovery had made them. No counterparty could use
that, because the record holds only the wallet's own outputs. But after a reorganisation of 100 blocks, a bump signed for a recovery's tokens that a
rival recovery could still take. The check now replays each unconfirmed ancestor from the ledger, and leaves recoveries out.
