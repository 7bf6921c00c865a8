# What a seller leaves with the providers

A standing offer must be listed, end and stay cancelled while its seller is away. Seven bugs showed where that failed: at a stop, a change of roster, a start with many lots, a provider's move, a joint restart, a wrong clock and a restore.

## One queue for each provider

The first handover kept one list of deliveries, and renewed it at each block. It now keeps the *deposits*, which it reads from the wallet, and a queue for each key of the roster. The count of holders, the wait at a stop and the bound on open calls are all read from those queues.

| For many endings at a start | Verdict |
|---|---|
| Save who holds what, and give nothing again | Rejected. A provider that has lost its files gets the endings back only in this way |
| Bound the open calls alone | It frees the line, but 3,000 lots still cost 42,000 answers, and each answer causes a turn of the wallet |
| **Bound the calls, and put 32 endings in each** | Chosen |

## Spares

A cancellation that adds a coin can be lost with that coin. The wallet signs a spare that needs only the offer's reserve, but a copy that is restored and then locked has none.

| Way | Verdict |
|---|---|
| Keep the offers' keys in memory after a lock, until the search ends | Rejected. A lock must forget the keys, and a restart would lose them anyway |
| Make a lock wait for the search | Rejected. That may take hours |
| Ask for an unlock | Kept, for cancellations by 0.5.0 or by an outside signer. By itself it is only a warning |
| **Leave the spare with the providers, as an ending that is due** | Chosen. It needs no new message, and also works while no copy runs |

A spare's lock time is a day before the chain's median time, since a fork can take that time back. Providers send a due ending whenever the ledger has its offer, so the wallet hands over no spare that would outbid its cancellation.
The cancellation usually reaches a provider before its spare does. So the provider also checks an ending against an output that its mempool spends, or that its book has just lost.

## Files that can be copied

Merging two journals of one name is not possible, since `cp` has overwritten one before the provider runs. A name for each folder would still collide when a folder is copied and both go on. So each start takes a new name, from its time.
