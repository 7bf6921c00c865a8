# outvoted-provider-misses-false-release: a false release passes if most providers that answer share its entries

- **State:** open
- **Test:** `crates/provider/tests/together/release/digests.rs::one_honest_provider_keeps_a_node_from_a_false_release_that_the_others_share`, `crates/provider/tests/together/release/digests.rs::a_node_confirms_no_release_until_a_provider_has_given_a_digest`
- **Found by:** a model that fixed N8

It is what remains of [N8](N8.md). Providers that started from a false release, or lie, can outvote one that has the true entries.
A node also went on if no provider gave a digest in 10 s. That part is fixed: it waits for one.

**The two worlds.** Fourteen providers keep only recent blocks, as they may, and all have the same ledger hash. Thirteen give the node's digest, and one gives another.

- In the first, the release is true and the one lies.
- In the second, the release is false, the one is honest, and the thirteen lie or started from that release.

The liars of each world do what the honest providers of the other do, so a node gets the same bytes whatever it asks. The brief wants it to go on in the first, since one bad source must not stall the network, and to refuse in the second.

Where some provider has the whole history, a replay tells the worlds apart. Starting one for any single dissent lost: one liar could make every node download the history, and the node would have to stall or guess meanwhile.
`--verify-release` does it for one node. A provider does not ask the others, so one that starts from a false release shows its balances too.

**Why it is open.** An [independent reading](../changed-checks.md) found parts that the argument leaves out. One agreeing digest confirms if the honest ones take over 10 s, and an answer that comes later is dropped.
Providers could compare their entries too. And the two worlds have no archive. None of those has been built.
