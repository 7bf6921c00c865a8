# One function carries cancellations on

## The problem

A cancellation can be lost: a fork takes its coin, or brings back another version of its item. Four paths made up for that, and each had its own idea of the fee.

| Path | Ran | Outbid | Bound |
|---|---|---|---|
| `answer_threats` | After each signing | Nothing | The item's worth |
| `cancel_unattended`, with `plan_renewal` and `oversteps` | In the market's turn | Everything, and then less | Twice the lost fee, and then the item's worth |
| `plan_cheap_cancel` | For a stalled live swap | Nothing | The swap's fee or the quote's budget, at three fixed rates |
| A limit order's `late` parts | At its cancellation | Nothing | The reserve |

So the same lost cancellation was renewed differently, depending on whether an order or a block came next. The second path planned an owner's cancellation, found that it stopped too much, and planned another.

## The design

The file holds the wish: a cancellation, or `CalledOff`. The view gives each item's unanswered threats. `reconcile` answers each in one way, and then signs the spares. An order calls it before it returns, since the wallet may lock, and the market calls it when anything has changed.

An answer is the first of these that can be had: another copy's removed cancellation, a new one, or one that was signed ahead. It never replaces an offer's opening, so it needs no check of what it oversteps.

One policy prices a new one, from an `Allowance` of a rate and a bound. It outbids if that fits the bound, and otherwise scales the rate down, pays the reserve, or pays the least rate. A live swap differs only in its allowance.

The owner's own cancellation goes through the same planner and the same policy. Its allowance has no bound, since the owner sees the fee first, and it never lowers the rate.

A cancellation that providers refuse because another copy has its fee coin answers nothing, and is signed anew from another coin. Each try uses up one coin, and the last needs none, so lying providers can't make that go on. All tries spend the offer's output, so only one is paid.

## What was tried

| Option | Result |
|---|---|
| Always the usual rate for an answer | One of 856 tests failed. The owner had named a rate to get over the mempools' floor, and the answer that was kept for the other outcome stayed under it. An answer that is signed with an order now takes that order's rate |
| Read that rate from the transaction that the answer stands in for | [A bug](bugs/kept-cancellations-pay-the-replacements-rate.md) that no test saw. Cancelling eight unmined lots cost 104,624 units where 0.6.0 paid 7,360 |
| Outbid the item's own lost cancellation, if that is cheap | Dropped, and no test missed it. A mempool that holds the lost one ends the item with it |
| Save the wish when a live swap stalls, and let `reconcile` do the rest | Not built. A swap whose budget can't pay would then read `cancelling` and no longer be sent, where the manual promises that it stays open |
| Save only the wish for the owner's cancellation too | Not built. Its preview must show the very transaction, and an outside signer must sign that one. So the order saves the wish together with its first answers |

The paths are fewer, but the code is hardly shorter. Most of it chooses the inputs and the fee's coin, and every path already shared that.
