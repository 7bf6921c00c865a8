# Token rules: what the invariants forced

A swap is safe only if what a transfer does can't change after the buyer has signed. Two invariants give
that (`docs/spec/protocol.md`, "What follows"). Both are properties over random histories with racing recoveries
and forks of up to 99 blocks. Each was shown able to fail by a fault planted in the rules:

| Planted fault | Caught by |
|---|---|
| A recovered entry counts without the relative lock | `a_transfer_does_the_same_on_every_fork` |
| A remainder over some size voids the transfer | `surplus_never_voids_a_transfer` |
| No check that a transfer's outputs are empty | `any_block_does_what_its_transactions_do_one_by_one` |

## Decisions

**The remainder output must be sound even when it gets nothing.** Otherwise a seller could name a bad one,
show a swap that comes out exactly, and add a hidden token input that makes the remainder matter and voids it.

**A recovered input without its lock is ignored, and does not void the transfer.** To void it would make the
result depend on which of two recoveries won. Age alone is not enough either: a fork can mine the spender
sooner after the recovery. Only a lock that the base chain enforces holds on every fork.

**Owners are native segwit programs of 20 or 32 bytes.** Any script would mean entries of up to 10,000 bytes,
and tokens burnt on `OP_RETURN`s. With this rule an entry is 46 bytes, and rows have one size.

**Invalid blocks have a defined result.** A lite node applies any block with real work before it can learn
that the block is invalid. Such a block can list an input twice, or repeat a transaction. A transaction with two
token inputs can even take effect twice, once for each, if it is placed before one's parent. Its second run
would overwrite a live entry and change the supply. So a transfer moves nothing if one of its outputs already
has an entry.

That rule has a price: 1.4 more lookups for each transfer, of 3.9, and all of them misses. Making the payload
name one input that must hold tokens would remove the need, since every outpoint could then be created only
once. That was seen only after the payload's format was in use by the wallet, the generator and the reference
validator, and was not built.

## A known limit

A recovery carries the whole spender and the whole coinbase. If together they exceed what full nodes relay in
an `OP_RETURN`, it needs a miner's help. Carrying SHA-256 midstates instead would shrink the coinbase's part
only if the proof of depth were given up, since the null outpoint is at its start.
