# true-release-clears-false-ledger: a replay that finds the release true frees a ledger that rests on another

- **State:** fixed
- **Test:** `crates/provider/tests/together/release.rs::a_disputed_ledger_from_an_earlier_release_gives_way_to_a_reproduced_one`
- **Found by:** a model that tested the cross-check

A node had started from a release with the right ledger hash and one wrong entry, and was then given a true release at a later block. Every provider disputed its entries, so it replayed the history and reproduced the new pin.
It then confirmed 999 KST for 777, and compared nothing at later starts.

**Cause.** The node had kept its own ledger, whose hash agreed with the new release's. It took a true release for a true ledger. `--verify-release` ended the comparison in the same way.

**Fix.** A true verdict no longer ends the [comparison](../../docs/storage.md#comparing-entries). If providers dispute the entries and the release is true, the node discards its ledger once and starts from the release.
A note on the disk carries that decision across a crash.

**The cost.** A node whose ledger was right also replays the blocks since the release, after a dispute that has already cost it a replay from the genesis.
