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
