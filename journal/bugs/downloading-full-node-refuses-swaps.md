# downloading-full-node-refuses-swaps: providers whose full nodes were still downloading outvoted a sound one on a good swap

- **State:** fixed
- **Test:** `crates/provider/tests/together/refusals.rs::providers_that_lack_the_newest_blocks_do_not_outvote_a_sound_one`
- **Found by:** a model that followed up leads

A full node that lacks blocks finds a good swap's inputs missing. Providers passed that on, and a node counted every answer. So the swap read refused,
left `pending` and was cancelled.

A provider that says `no_full_node` now gives neither a refusal nor a word on what is unspent. A node counts a refusal only from a provider whose
standing is current, which also covers one that is merely stuck. It holds a refusal back for up to 1 s while those yet to answer could overturn it.

The case passes, with its trigger and without. The test covers the node's half, and the case both.
