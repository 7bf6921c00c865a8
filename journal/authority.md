# Authority is checked when it is used

**The problem.** In 0.7.0 a token was checked at a request's headers, and a trade's bounds just after. The work could come minutes later. Testers showed a replaced API token paying out all the coin, and 39 purchases signed after their token's revocation.
The queues in between had no bounds either: abandoned calls held a payment for 94 s, and took a node to 860 MB.

## Where the check is

| Option | Verdict |
|---|---|
| Check again after the body, and after the token's turn | An order still waits for makers and providers after both |
| Drop the request when its token ends | Needed, but the wallet's queue and the market's orders outlive a request |
| Pass the token through every handler | About 60 routes, and a new one could forget it |
| **The call is a value of its task. The wallet's queue and the market's two entrances pick it up** | Chosen. The wallet's thread skips the work of an ended token, and an order carries a `Warrant` to the turn that signs |

A revocation sets a flag, and then waits for the wallet's queue. So work that saw the token in force is saved before the reply.

A POST that is ended gets no reply, and its connection is closed. A 401 would say that nothing was placed, which may be false. A swap that is already signed is seen through, and a limit order that is saved goes on. Both are in the history for the owner to cancel.

A wrong guess: I took it that all waiters on a watch channel see a change at once. They are woken in groups, so a connection closed before its event stream had sent the last chunk. Each waiter now reads the flag itself.

## Bounds

Looking the key up in the guard would have copied the rules for keys, such as those for another copy's orders. So the bounds moved behind the one look-up that each order already has.

| Rule for cancellations | Verdict |
|---|---|
| None past the day's fees | A bot could not take its offers off a moving market |
| No rate over twice the usual | A preview's rate leaves out what it pays to outbid. And a quote's fills could be cancelled for ever at the usual rate |
| **It fits the day's fees, or adds at most 400 vbytes at twice the usual rate to what its item counts for already. Fills get no such exception** | Chosen. Each exception takes an earlier order, which the bounds admitted |

The day's sum goes by an item's time, so an older item gets only the exception. A cancellation that the node makes or renews by itself is not weighed.

| A limit order, which goes on after its reply | Verdict |
|---|---|
| End it when its warrant refuses | An order that pauses for another cause, such as its 20th swap, would still go on unbounded |
| Give it a `max_fee` of what the day leaves | Each order would get that sum anew, and the swap that may come on top would be refused |
| Keep its warrant in memory | A restart would lift the bound, and the order would hold its token's turn |
| **Save the token's daily fees with it, and weigh them in each turn that could sign** | Chosen. Resumed orders run side by side, so a check at the choice of a row would come too early |

## Shares

A hang-up can't take back work that is queued for the wallet, the market or a provider. Skipping such work if its caller has gone leaves the queue's memory unbounded, and does nothing for a call that is on the wire.
So each token has a few places for each kind of work. A request waits for one, and the work keeps it.

| The testers' load | 0.7.0 | Now |
|---|---|---|
| The owner's payment, after 30 s of abandoned reads | 75 to 94 s | Under 0.1 s |
| Memory, after 15 s of abandoned orders | 860 MB | 15 MB |
| A payment's way to a full node, beside look-ups | Over 60 s | 0.2 s |

## A folder that is put back

| Option | Verdict |
|---|---|
| Keep revocations outside the data folder | A new machine lacks them, and no other folder is the node's |
| End the scoped tokens when the wallet's marker is a copy | It misses a copy that is put over a wallet with no write since, and leaves a replaced API token alive |
| **A mark of its own, renamed at each start and each revocation. A copy gets a new API token** | Chosen. The wallet's marker counts too, for copies from earlier releases |

The cost is that a folder which is moved to another disk needs its tokens issued again.
