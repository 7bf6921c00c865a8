# K27: a provider passes another's altered copy of a block to its full node

- **State:** fixed
- **Test:** `crates/chain/tests/suite/copies.rs::no_other_bytes_pass_for_a_block`
- **Found by:** a model that tested the connectors

A provider that doubts a branch fetches its blocks from other providers and submits them. It checked only the txids against the header, and its parser allowed Litecoin's MWEB flag on any transaction.
So it submitted bytes that no hash covers, and could end up off the valid chain.

It now submits a copy only if the block's hash vouches for every byte: the plain layout, the Merkle root and the witness commitment. Kestrel can't check an MWEB extension, so a block that has one, or that commits to one, is never submitted.
Refusing only the misplaced flag would have left the extension and the witnesses unchecked.

It costs nothing in time: on Litecoin a provider already waited 10 s for its full node before it dissented. The finder left no script, so the test alters each byte of a block and tries each placing of the flag.
