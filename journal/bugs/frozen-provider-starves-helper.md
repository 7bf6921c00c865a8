# frozen-provider-starves-helper: A frozen provider keeps the helper from answering for a silent one

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the core

The finder's script now passes, probably since stuck providers are searched up to the fork. The bug stays open until that is traced and has a test.

- **Promise:** W41, N2. docs/search.md: a helper is asked once a provider has trailed for a second.
- **Steps:** One of five providers has long been frozen, and three monitors say so. Another is current and has signed the common commitment, but answers no lookup, since its full node hangs in `estimatesmartfee`. Start four nodes that missed 61 blocks.
- **Got:** All four wait 45 s for their base-coin totals, naming the silent provider.
- **How often:** Every node in every run. In the control nobody is frozen, and they take 1 s.
- **Cause:** crates/search/src/searcher/stand_in.rs:150. The stand-in serves only the witness with the lowest cursor. A `Stuck` provider is still a witness (crates/search/src/searcher/mod.rs:293), even when it is exhausted and holds nothing. It takes the one job, has no commitment for its next block, and keeps the job idle until it lapses.
