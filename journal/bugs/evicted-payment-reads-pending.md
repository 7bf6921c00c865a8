# evicted-payment-reads-pending: a `pending` payment is in no mempool, and shows no refusal

- **State:** not a bug
- **Test:** none
- **Found by:** a model that tested the wallet

It was seen once, after a fork. `pending` means that the payment was sent to every provider, and is sent again after each block, start and wake. It does not claim that a mempool holds it, and a full node tells nobody when it drops a transaction.

On `litecoind`, a full node that was restarted with an empty mempool and a higher least fee gave the same picture. The next block brought the refusal. With the usual least fee, the payment was back in the mempool within seconds.
After a fork, the refusal of a provider that does not yet stand at the node's block is not counted, which also lasts until the next block. The run that first showed it was not repeated.
