# tied-digests-force-a-replay: one liar beside one honest provider makes a node replay the history

- **State:** open
- **Test:** `crates/provider/tests/together/release/digests.rs::a_replay_that_one_liar_has_caused_ends_when_another_provider_is_heard`, `crates/provider/tests/together/release/digests.rs::one_provider_with_other_entries_stops_no_node_that_hears_only_one_more`, `crates/provider/tests/together/release/digests.rs::a_ledger_that_was_vouched_for_and_matches_the_next_release_needs_no_replay`
- **Found by:** a model that reviewed the fix of N8

A node that has yet to be vouched for, and hears as many providers dispute its [entries](../../docs/storage.md#comparing-entries) as agree, replays the whole history. The brief says that users never download that.

Two parts are fixed. The replay went on to its end although more providers had agreed meanwhile, and now stops then. A ledger that the node had itself replayed from the genesis was compared too, and now is not.

**The two worlds.** The node reaches two providers. One gives its digest, and one gives another.

- In the first, the release is true, and the second provider lies.
- In the second, the release is false, and the first provider lies or started from it.

The node gets the same bytes in both, short of the old blocks. If it confirms, it gives wrong balances in the second. If it only waits, one liar [stops it](one-odd-digest-holds-node.md) in the first, beside an honest provider.
So it waits for a third provider, and replays meanwhile. The replay keeps 32 MB of blocks.

**Why it is open.** An [independent reading](../changed-checks.md) found that the argument covers only a node with no past. A ledger that was vouched for under the last release, and matches the new one, could keep that verdict.
The last test named above is the expected failure.
