# What no signature covers, and what bounds each reply

This lists wire 6. The wallet's service was read in the code. The other rows come from the specification and the types, and their code was not traced.

## Kept or passed on for another

| Thing | What no signature covers | What guards it |
|---|---|---|
| An offer's ending | The scriptSig and the witness | The scriptSig must be empty, and the witness one signature of the whole. See [the bug](bugs/spoilt-ending-keeps-offer-open.md) |
| A filter and its digest | Nothing, but the signer may lie | At most 70,000 bytes and 16 hashes. See [the bug](bugs/padded-filters-flood-every-wallet.md) |
| An addendum | A relay's word that there is none | The total goes on waiting, and the next peer is asked |
| A submitted transaction | Its witnesses | The full node checks it whole, and the provider keeps nothing |
| A listed offer | `until`, `tokens` and `network` | Anyone may list an offer. The ledger checks `tokens`, but not before the opening is mined, which is the bug altered-amount-keeps-offer-unlisted |
| A sheet of quotes | The proof in its voucher | The bug added-proof-revives-withdrawn-quote |
| A spent offer's proof, headers, bundles, slices, runs and pieces of a release | All of it | Proof of work, or a hash that leads to a header or a pin |
| Statements, past hashes, monitors' reports and a release's signatures | Additions at a message's end | No node keeps those or passes them on |
| Addresses, introductions, loads, holdings and the book's cuts | All of it | They are hints, and a node asks several peers |

## Replies to a wallet

| Reply | Bound on what is read and kept |
|---|---|
| `Proofs` | One page as an honest provider cuts it, and 40 pages. The pool holds each transaction once. It had none: see [the bug](bugs/repeated-proofs-fill-memory.md) |
| `Filters`, `Excerpt` | 16 filters of 70,000 bytes. They had none |
| `Listing` | 8,192 hits before its last block, unless it has only 12 blocks. Only the wallet's own hits are kept, for 32 pages. It had none |
| `Rejected` | 120 characters of the reason. The submitter kept all of it for each transaction until every provider had answered |
| `Ancestors` | 24 transactions and 32 KB, or one of 100 KB. Each provider has its own share of what is saved |
| `Opening` | 300,000 entries and 2^20 nodes |
| `Block` | It must match its header |
| `Hashes`, `Outspends` | Only as many are read as were asked for |
| `Tags`, `StaleTips` | 1,024 and 32 are kept |
| `Unmined` | It must have the txid, and is not kept |

A list of empty byte strings takes 24 times its size in memory. So the lists in `Submit` and `Ancestors` are now refused by their count as they are decoded.
The same was tried for `Filters` and `Proofs`, and taken out. The search then saw a failed call in place of a lie, kept asking, and fetched 440 MB. One such reply can still take about 115 MB until it is judged.

## What is left

A call does not tell the transport how large its reply may be. So any callee can send one frame of 4.8 MB for each call before the caller judges it, and a reply that does not decode counts only as a failure, which is retried.
