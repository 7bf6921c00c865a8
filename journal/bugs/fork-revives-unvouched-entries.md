# fork-revives-unvouched-entries: a fork brought back false entries that no digest had covered

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`, `crates/provider/tests/together/release/corrections.rs::a_ledger_from_an_unsigned_or_revoked_release_is_rebuilt_from_the_genesis`
- **Found by:** a model that tested the operator's tools

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A release had false entries that were spent at the block where the node compared digests, so honest providers vouched for it. A fork of one block undid the spend, and the node confirmed the false entries.

A digest says nothing of entries that were spent before its block, but the node took a vote to hold for every ledger from that release. It did the same with a match between its ledger and a later release.

Each vote and each match now names its block, in memory and in its note, and counts only for a ledger that has that block. Every reply tests this, so none slips out between the fork and the new vote.

**The cost.** A fork that replaces the block of the vote keeps the node in `awaiting_providers` for one more vote. A restart gives no `last_verified` until its replay has reached that block.

With 2,000,000 entries, 4 providers and 4 nodes, in one run on a busy machine, the median wait after a fork of the voted block went from 0.24 s to 2.3–2.6 s.
With half the providers frozen, it went from 10.1 s to 11.3 s. The wait after a fork of a later block is unchanged.

A vouched node that hears one honest provider and one liar goes into `ledger_mismatch` when the voted block forks, and replays from the genesis. That is the open bug [tied-digests-force-a-replay](tied-digests-force-a-replay.md).
If the release is off the chain, each such fork repeats the replay. That replay compares digests at a recent block, so it too says nothing of the entries that a fork of that block brings back.
To compare further down, the node would have to keep an older ledger of both its own and the replay's.
