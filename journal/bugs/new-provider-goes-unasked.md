# new-provider-goes-unasked: a node stayed in a tie for minutes beside the provider that would end it

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::a_node_starts_from_a_signed_release_with_no_word_from_any_provider`
- **Found by:** a model that traced a failure of CI

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

The second test failed once in CI, and its output was lost. A node asked for digests only after pauses that double up to 10 minutes, whoever appeared meanwhile.
Its rounds fall at 0, 2, 6, 14, 30, 62 and 126 s. If a slow machine makes the third provider miss the round at 62 s, the test's wait of 90 s can end before the next.

A provider that is heard for the first time now ends the pause, and the pauses start afresh. Each does that once, so one that comes and goes costs no further passes over the ledger.
A node that still asks now looks at its providers every 2 s.

| The second test | Failures before | After |
|---|---|---|
| 64 copies at once on one core | 0 of 64 | 0 of 64 |
| With the third provider started 115 s late, by a temporary edit | 4 of 4 | 0 of 4 |

So load alone did not repeat CI's failure, and this is not proven to be its cause. [Stalls of the whole process](trims-stall-nodes-of-one-process.md) probably played a part.

Reading found two more kinds of race, and no run showed them.

- A replay that was called off while its node was starting could write to its folder after that was removed. The removal now waits for the start.
- Three tests started the node before their providers had caught up, and now wait for them. The tie's two tests needed the node to hear the odd provider before it got the honest digest, which is now held back until then.
