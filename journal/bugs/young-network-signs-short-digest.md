# young-network-signs-short-digest: in a network's first 15 blocks, a failed read still shortens a digest

- **State:** open
- **Test:** `crates/provider/tests/together/filters.rs::a_failed_read_of_the_genesis_block_does_not_shorten_a_young_networks_digest`
- **Found by:** a model that read the rule on whole digests

A digest reaches back past the genesis if it can, but counts as whole once it has every block above the genesis. A provider whose full node fails to give an older block therefore signs a short one.
By the code, its next try is longer, with [the same cost as before](slow-provider-signs-short-digest.md). No figure is wrong.

A fix could end every digest just above the genesis. The genesis block's own annex would then need a rule.
