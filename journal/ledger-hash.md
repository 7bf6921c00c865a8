# A chained ledger hash, or a hash of the set

Providers sign a ledger hash for every block and each node recomputes it, so its cost must follow the block's changes and not the ledger's size.
There are two ways to get that.

- **Chained:** BLAKE3 of the previous hash, the block's id and its changes.
- **Set:** a lattice hash. Each entry is expanded to 1,024 numbers of 16 bits, which are added on creation and subtracted on spending.

Both were run on the changes of 200 full blocks, five times, on one core of a shared AMD EPYC with AVX-512. The program is
`crates/ledger/examples/set_hash.rs` in commit `58256b7`.

| | Chained | Set |
|---|---|---|
| Nanoseconds for each change | 15 to 17 | 608 to 615 |
| For each token transaction, at 2.8 changes | 45 | 1,700 |
| State | 32 bytes | 2,048 bytes |

The set hash alone would cost three times the plain hashing of a block, which all of replay is meant to stay close to. The chained hash was kept.

What that gives up: a set hash can be recomputed from a snapshot, so providers' statements would vouch for a snapshot's contents. A chained hash can't,
and a snapshot with the right ledger hash may still hold wrong entries. Providers [sign each release](signed-releases.md) instead, and `snapshot verify --reproduce` checks the pin.
The test `a_node_that_finds_its_snapshot_false_stops_and_will_not_start_on_it_again` uses just such a snapshot.
