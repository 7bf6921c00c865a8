# Sending fewer bytes for a block

## The problem

Every wait in the swarm is bound by upload bandwidth, so bytes are time. A token transaction of 243 bytes has
about 160 that are hashes or keys. The rest is versions, sequences, lengths, script templates and 8-byte values.

Two things limit any encoding. A slice must decode and verify with nothing but its header, or it could not be
passed on before the rest arrives, nor checked ahead of the ledger. And decoding must cost little beside hashing.

## Measurements

`kestrel lab bench bytes`, means of 20 generated blocks, and all transactions of real blocks.

| | Before | After | Saved |
|---|---|---|---|
| Full bundle | 790,572 | 595,916 | 24.6% |
| Mean bundle | 98,763 | 90,131 | 8.7% |
| Every transaction of block 702,861, without witnesses | 870,323 | 743,694 | 14.5% |
| The same for 481,829, from before segwit | 998,199 | 884,447 | 11.4% |

A mean bundle gains little because 64,000 of its bytes are other transactions' txids, which nothing can shrink.
The real blocks gain less than token traffic because their inputs carry signatures, which a native segwit
spend keeps in its witness. They show that the saving does not come from the generator's habits: it draws
amounts, owners, fees and lock times at random, and the encoding knows none of its constants. Dust values and
the start of a payload are learnt within each slice.

Checking a full bundle went from 276 to 408 ns for each transaction (best of 15, on a shared machine), against
535 ns for plain hashing. So decoding costs 0.4 ms a full block, and saves 16 ms of a 100 Mbit/s downlink and
78 ms of a 20 Mbit/s uplink for each copy. Encoding takes 290 ns a transaction, once, at the provider.
The plain form is in the commit tagged `baseline`.

A reference to an earlier transaction of the same slice needs that one's txid before the batch is hashed, so it
is hashed alone. A block that is one long chain therefore hashes its txids at the plain rate, and no slower.

## A general compressor

Zstandard was tried afterwards, on each slice of the same full blocks, in a throwaway program that was not committed.

| | Bytes | Decoding, for each transaction |
|---|---|---|
| Compact form | 595,993 | about 130 ns more than the plain form |
| Plain form, zstd level 3 | 603,480 | 141 ns |
| Plain form, zstd level 19 | 592,651 | 175 ns |
| Compact form, zstd level 3 | 596,393 | 7 ns |

The guess had been that it would do much worse on 20 KB of mostly random bytes. It is as good within about 1%,
and would have been less code. The compact form stays because it is slightly ahead at a level that a provider can
afford, needs no C library and no compressor's memory in each node, and is specified on one page. The last row
shows that it leaves nothing for a compressor to find.

## Not built

**References into the ledger.** A token input's 32-byte txid could be a few bytes that the receiver resolves in
its ledger. By arithmetic that saves about 40 more bytes of 176 for each transaction. But a slice could then be
checked only by a node whose ledger is at the block's parent, which ends both checking ahead in a catch-up and
relaying by a node that is a block behind. `run-format.md` weighs the same for runs.

**References across slices.** A busy owner's script is sent once in each slice. Sharing it across the bundle
would make a bundle more than its slices back to back, so every relay would encode again.

## Thin slices

After a reorganisation most of the new branch's transactions are in the displaced blocks. A thin slice names
them, and bare txids too, by 4 bytes. With four in five held, a full block's slices fall from 603,844 to 145,452
bytes, and a mean block's from 93,451 to 28,713.

The ids have no salt. A salt for each block would mean hashing the whole pool again for each block. Instead, a
pool that has met two txids with one id uses that id for neither. Between nodes that displaced the same blocks, a
collision, even a crafted one, then costs 28 bytes. Between others it costs one more request, and blames nobody.
