# old-keys-notice-blocks-roster: a notice by a replaced release key kept every roster from nodes with the new key

- **State:** fixed in part
- **Test:** `crates/provider/tests/together/roster.rs::a_notice_by_a_replaced_release_key_keeps_no_roster_from_a_node_with_the_new_key`
- **Found by:** a model that read the code, and one that showed it on real processes

A host with an older network file holds the old key's notice of a release, and sends it with its roster and its addresses. A node with the new key took none of them, and ignored that peer from then on. The same held the other way round.

**Cause.** A peer's notices were taken all together or not at all.

**Fix.** The roster and the addresses are taken first, and the notice after them. A notice by another key no longer makes the node ignore the peer.
Such a provider can hold no withdrawal by the new key, so `release verify` still counts it as silent until it has the new network file. The tester's script therefore still fails at its last step, where it wants the new package to pass.

**Cost.** A peer can cause one check of a signature with each note, as it could with a made-up delegation.
