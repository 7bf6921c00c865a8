# babblers-keep-stale-node-synced: A node whose relays fall silent stays synced on an old block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/questions.rs::a_word_at_an_unproven_tip_keeps_no_node_synced_for_longer`, `crates/protocol/tests/rules/questions.rs::an_answered_probe_earns_its_provider_no_rest_from_the_visit_for_its_header`, `crates/protocol/tests/rules/questions.rs::a_node_whose_relays_fall_silent_has_the_header_as_soon_as_a_probe_names_it`
- **Found by:** a model, among fresh seeds

In seed 15004108 of `lab faults --family babble`, a node was synced for 20 s while it was six blocks behind. That breaks promise 2.

**Cause.** The babbler had little part in it. The node's only relay was paused, so it probed each provider by datagram 15 s after its last word. All three answered with a tip whose header the node lacked. Two faults followed.

- A probe earns its provider a rest of 8 to 16 s, which spares one that is down. An answer did not end that rest, so the visit for the header waited 10 s.
- Each answer counted as a current provider's word for 5 s, until its tip became unproven. That kept the node synced beyond the 19 s since the last word at a tip that it knew.

**Fix.** Only a word at a known tip keeps a node synced, for 19 s. An answer cuts its provider's rest to 1 s, and the first provider to name a new tip in answer to a probe is visited at once.
The first of these closes the wrong answer, whatever the dialler does. The others matter beside a frozen provider, whose word does keep the node synced until the header comes.
