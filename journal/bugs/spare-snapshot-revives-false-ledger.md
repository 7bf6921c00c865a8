# spare-snapshot-revives-false-ledger: a corrected node goes back to its false tables

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_fork_below_a_true_release_does_not_bring_back_the_false_ledger_that_it_overtook`, `crates/provider/tests/together/release/corrections.rs::a_fork_below_a_release_takes_a_node_back_to_the_true_ledger_that_it_overtook`, `crates/store/tests/store/false_release.rs::a_ledger_that_a_later_release_has_overtaken_never_passes_for_that_release`, `crates/provider/tests/together/release/corrections.rs::a_signed_release_at_any_block_corrects_providers_and_nodes`
- **Found by:** a model that tested the operator's tools

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A true release overtook a ledger from a false one. After a fork below the release, or damage to its file, the node confirmed the false entries again.

**Cause.** The overtaken tables stayed as a spare. The notes of a check were named after the pinned release alone, so they counted for whichever tables the store took later.

**Fix.** Tables now record the release that their ledger started from, its origin. Notes and the node's hold name origins, so a move to any other is held from that moment, and the providers are asked again.
If they dispute a spare and the release is off the chain, the spare gives way to the undone release.

The same mistake let a ledger pass for a corrected release at its own first block, once the false release's file was lost. The origin tells those apart too.

**What failed.** Keeping a spare only if it rests on no release cured it, and was undone, since a release on a dead branch then cost a sound node its ledger.

**The cost.** A table in which a ledger begins has 32 more bytes, which older releases ignore.
