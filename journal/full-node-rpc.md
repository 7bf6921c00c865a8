# The provider's use of the full node

## The full node's shutdown

Following the guide against `litecoind` showed that it took about 30 s to stop while a provider ran beside it. It waits
for idle HTTP connections, and the provider's pool held some. Any failed call now closes the pool, and the stop takes
0.3 s.

## Waiting for blocks

The provider waits for blocks with `waitforblockheight`. `waitfornewblock` in 0.21 can't be told which tip the caller
has, so a block that came between two calls would be seen only at the time-out.

## Dissent needs the true block

A signer can alter a valid block's witnesses without changing its hash, and the full node then rejects that copy. Taken at
its word, that would let one liar make honest providers dissent from a good block. So a copy must first match its Merkle
root, and the reasons that an altered copy can cause count as no verdict: the provider tries the next signer's copy.

## One failed call stalled a provider

Any failed call closes the link to the full node, and the machine dials again. The lost request was put back in the
queue, but only a new tip or a `Holds` message ran the queue, and a full node sends no `Holds`. The provider stood still
until the next block. Enlisting any supplier now runs the queue. Retrying inside the RPC client would have hidden this one
case and left the same stall after a restart of the full node.

## Two block parsers

Bundles came from our own parser, which knows Litecoin's MWEB flag. Filters came from the `bitcoin` crate's, which refuses
it. Without `rpcserialversion=1`, a provider therefore looked healthy and served no filter. `provider check` could have
named the setting. Instead everything now reads blocks through `RawBlock`, and the setting no longer matters.

## Probing the mempool's rules

Only Bitcoin Core 30 reports `datacarriersize`, and no release reports `mempoolreplacement` or `dustrelayfee`. A full node
checks a transaction's shape and its conflicts before it looks for the inputs. So `testmempoolaccept` on an unsigned
transaction answers `missing-inputs` if the shape passes, and names the rule otherwise. That needs no coins. Replacement
can be probed only with a rival to a replaceable transaction that is in the mempool; with none, the check says so.

## Pruned full nodes

A restore needs a filter for each block since the genesis, and then the matching transactions with their branches. A
provider could store the filters before its full node prunes, but the transactions are the blocks themselves. So the guide
now asks for an unpruned node, and a pruned provider tells wallets where its blocks begin.
