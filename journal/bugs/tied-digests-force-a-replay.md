# tied-digests-force-a-replay: one liar beside one honest provider makes a node replay the history

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_provider_with_other_entries_makes_no_node_replay_the_history`
- **Found by:** a model that reviewed the fix of N8

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node that has yet to be vouched for, and hears as many providers dispute its entries as agree, replays the whole history. The brief says that users never download that.

Three parts are fixed. The replay went on to its end although more providers had agreed meanwhile, and now stops then. A ledger that the node had itself replayed from the genesis was compared too, and now is not.
A ledger that was vouched for or reproduced under one release, and matches the next, forgot that verdict. It now keeps it, and asks nobody. The cost is that a release with the same entries brings no second vote.

What remains is a node that takes its entries from the release: a new one, or one whose own ledger can't be compared with it.

**The two worlds.** The node reaches two providers. One gives its digest, and one gives another.

- In the first, the release is true, and the second provider lies.
- In the second, the release is false, and the first provider lies or started from it.

The node gets the same bytes in both, short of the old blocks. If it confirms, it gives wrong balances in the second. If it only waits, one liar [stops it](one-odd-digest-holds-node.md) in the first, beside an honest provider.
So it waits for a third provider, and replays meanwhile. The replay keeps 32 MB of blocks.

**Why it stayed open.** A node now checks a release against itself. That can show a release false but never true, since one with a moved entry passes, so it breaks no tie.
Only the proof of one entry that is described for [an outvoted provider](outvoted-provider-misses-false-release.md) would, and it needs a new ledger hash.
