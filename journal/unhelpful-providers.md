# Providers that are up, and no help

All figures are single runs of the model with 200 nodes and seed 1, each change by itself. They are the median and the 99th percentile until both totals are current. The earlier figures are from a slightly older build.

| Change | Scenario and wait | Before | After |
|---|---|---|---|
| Proven filters from other providers | `day-ignoring`, after a nap | Never | 3.3 and 5.4 s |
| | After a night | Never | 20 and 46 s |
| | After a block | 90 of 510 never | 0.24 and 17 s |
| | After a reorganisation | 60 of 200 never | 0.8 and 1.4 s |
| An annex replaces a pending answer | `day-slow6`, after a block | 7.9 and 11.5 s | 6.1 and 6.7 s |
| | After a reorganisation | 8.5 and 9.2 s | 6.1 and 6.8 s |
| No visit to a provider that was heard in the last 20 s (tried, not kept) | `late-provider-collapse` | 1.9 and 2.6 s | 90 s, and 32 of 199 never |

## The fallback

A statement carries the head of a hash chain over its provider's last 4,096 filters. Once that provider has trailed most others for 1.5 s, and 20 ms for each block, the wallet takes the chain and the filters from one that signed the same head.
A filter has no counts, so another's proofs could omit a transaction. On a match the wallet therefore reads the whole block, checked against its header.

A chain from the genesis would not help a restore, whose filters come to about 8 GB by arithmetic. That needs lookups with Merkle proofs, which were neither built nor measured.
So a provider can still hold a search of over 4,096 blocks, and any search if it signs a head of its own or none. A night's 4 MB come from providers, since relays keep only half an hour; that is unmeasured at scale.
The model's old blocks have padded filters that never match falsely. By arithmetic a real night adds about three whole blocks.

## The slow provider

A wake already cost its delay only once (6.4 and 6.9 s), so the lookup need not travel with the nonce. The second delay was at new blocks: a wallet that had begun a visit ignored the annex when it came.
That run counted 56 purchases by awake nodes where the earlier had 60, and 38 after naps for 40. The cause was not traced.

## The late provider

A commitment does not give a total in 1.5 s. A provider that lacks a block has said nothing about it, and may be the only honest one, so the total must wait until it lapses. The lab's stale provider is quick only because it
answers visitors about a block that it does not sign, which a real one does not do. Dropping the visit should end the load and cost a real network nothing, but the lab's waits and `home-reorg`'s limit rest on it.
Meeting 1.5 s takes either a weaker promise, in which a provider that signs that it lacks a block is no witness for it, or whole blocks from the swarm.

## Why none of this is in the product yet

[The code](attempts/proven-filters.patch) applies to 3ecdc0eb. It has no docs and no test on real nodes, and one of its own tests rightly fails. When the fallback moves a cursor part of the way, `Pages::add` drops the listing that
was already asked for, so a slow honest provider pays one more round trip. It should accept a listing that straddles the cursor. That test stops at its second forgery, so the other three have never run.
