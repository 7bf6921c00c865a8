# Leads

Each was seen once or read from the code by a model that tested Kestrel, and has not been reproduced. Those about money come first.

- After a folder is put back, a retry with an order's key may pay twice, since the older copy has forgotten the key.
- A locked wallet that is upgraded while an offer is being cancelled has no cancellation signed ahead, if a fork then takes the fee's coin.
- A recorded load under faults ended with 9 items under way, some `cancelling`, and 8 of 14 wallets unsettled. 22 items rested on dead ancestors ([K16](bugs/K16.md)).
- A repaired, blamed provider took up to 57 s to bring nodes back, where the manual allows 55 s.
- With one of two providers down and a block every 4 s, a node is often unsynced.
- One node of a recorded load died of a SIGHUP. No code of Kestrel sends or handles that signal, so it is a crash like any other. The kernel sends it to an orphaned process group that has a stopped member, and that load paused nodes.

Not tried: disk faults while a false release's ledger is discarded, `outcome_unknown` while a wallet is made or replaced, an upgrade in the middle of a live swap, and false proofs on real nodes.
