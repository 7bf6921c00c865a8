# young-network-signs-short-digest: in a network's first 15 blocks, a failed read still shortens a digest

- **State:** fixed
- **Test:** `crates/provider/tests/together/roots.rs::a_failed_read_of_the_genesis_block_does_not_shorten_a_young_networks_root`
- **Found by:** a model that read the rule on whole digests

A digest reached back past the genesis if it could, but counted as whole once it had every block above the genesis. A provider whose full node failed to give an older block therefore signed a short one,
with [the same cost as before](slow-provider-signs-short-digest.md). No figure was wrong.

**Fix.** A digest's length goes by height alone, and it ends with the genesis block. A provider that can't read that block signs none until it can, as for any other.
Ending just above the genesis would not do, since a restore searches that block and would then have to visit every provider.

Roots have since replaced digests. A failed read only delays the whole root, and the genesis is no special block in it.
