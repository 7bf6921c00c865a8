# What can still be mined

Ten ways to pay twice, freeze funds or sell a withdrawn offer had one root. Versions, rivals, cancellations and removed ancestors were each judged one level deep, in several places.
The rules below were then put in one file. They have since become [one pass](wallet-view.md), which the states, the sending, the balance and the previews all read.

| Question | Rule |
|---|---|
| Can it be mined? | Until a mined transaction conflicts with it or with an ancestor. Nothing that a provider says ends it |
| Which of two rivals stands? | The one that was last signed or mined |
| Is it sent? | Unless a later word has gone against it or an ancestor, or its item has ever read as ended |
| Is it doubtful? | If it or an ancestor is refused, unsigned, superseded, or a removed deposit that providers lack |
| Has an item ended? | Once none of its *threats* is left: its living versions, or the unspent outputs of its living openings |
| Is a cancellation lost? | If some threat has no rival of the wallet's whose doubts are all the threat's too |

The last rule needs no proof that anything is dead, which the wallet often can't get. A cancellation may rest on a doubtful transaction only if the threat does, so
wherever the threat can be mined, the cancellation can. Lying providers can make the wallet sign another cancellation, and nothing more.

## Options

| Option | Why not |
|---|---|
| Only follow a deposit's ancestors, to prove it dead | The wallet [does that too](bugs/K16.md), but it does not cover a parent that was merely dropped |
| Give up on a removed deposit after some blocks | A timer would call an item `cancelled` that can still be paid |
| One cancellation that spends every input of every version | It dies with any one of them, and frees nothing |
| Cancel a revived payment unasked | It spends a fee that nobody agreed to. The item says that it can be cancelled |
| Save every verdict | A liar could make the file grow. Only a transaction that is no longer sent can't get a new one, so only its verdict is saved |

## Costs

One `cancel` may sign several transactions. A second is mined only if one version of an item rests on a removed deposit that then returns. A payment that read `conflicted` on a
short-lived fork is no longer sent again, so its owner cancels it and orders it anew. The wallet's file has two new kinds of record, which release 7457b59 can't read.
