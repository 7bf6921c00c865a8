# dead-provider-is-no-to-later-block: providers that died before a block was mined hold a node for 100 blocks

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/noes.rs::providers_that_died_before_a_block_are_no_noes_to_it_however_late_their_last_word_comes`, `a_word_that_was_signed_after_the_header_came_is_a_no_however_loose_its_anchor`, and `tests/deep_reorganisation.rs::everyone_follows_though_one_provider_started_from_the_release_and_is_stuck`
- **Found by:** a model that tested certainty, and by chance failures of the last test above

Half of the providers were killed, and a block came 8 s later. Five or six of six nodes stayed unsynced beside the honest half.

**Cause.** A lack was noted against the headers that the node had when a statement *arrived*. Relays hold heartbeats back, and brought the dead providers' last ones with the new block.

**Fix.** The node keeps the tips that it knew at each recent time, and weighs a statement against those of the latest time at which it can have been signed. That is the anchor's time plus the round trip of its nonce.
The notes are then those of a world in which the statement came at once, so whoever delays statements gains nothing that dropping them did not give. A provider that has answered an open poll is still noted for every block that comes before its close.

| Option | Why it lost |
|---|---|
| Go by the earliest time of signing, which the node had already | With a slow first dial, a word that was signed after the header would leave no note |
| Go by the header's own time | The miner of an invalid block chooses that |
| Let a lack lapse with its provider's word | A split would then erase true noes to an invalid block |

The rule test that called this stall correct now signs before or after the headers, and the 20 s sleep has left `deep_reorganisation.rs`.
