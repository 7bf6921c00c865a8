# K10: a node stays synced, and signs, after its providers are lost or frozen

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/age.rs::a_node_whose_providers_are_all_frozen_says_so_within_three_intervals`, `crates/protocol/tests/rules/rounds.rs::a_node_that_has_lost_every_provider_is_unsynced_before_it_can_have_missed_20_s_of_blocks`, `crates/provider/tests/together/contact.rs::a_node_that_has_just_lost_its_providers_signs_no_offer`, `crates/protocol/tests/rules/rounds.rs::a_node_that_is_about_to_sign_asks_a_provider_and_is_unsynced_if_none_answers`
- **Found by:** a model that read the project's journal and docs

A node learnt of the loss only from missing heartbeats, and signed swaps meanwhile.

**Fixed.** Before it signs an offer or takes one, a node now waits for a statement that some provider signed after the order came. With none in 10 s it is `unsynced`, and the order is refused.
That costs each such order one visit, which is about three round trips. A market order and a maker need no such wait, because they sign only once a provider has vouched for the other side's coins.
Payments and cancellations do not wait, since a delay could only hurt them.

A node is also unsynced after 19 s without any provider, and no longer after 45 s. That was already the rule for a node with no peers, so the special case is gone, and the checker allows 29 s in place of 55.
A node whose providers are all paused or overloaded now refuses that much sooner.

**No fix possible.** A cut line gives no bytes, just as the time between two heartbeats does, so a status can lag by a heartbeat and a visit. Frozen providers keep a node synced for 13 intervals. In one world every provider is frozen while miners go on, and in the other no block has been found. The node has the same bytes, and a gap of 12 intervals is a valid chain's own.
A shorter limit would only move the line, and refuse more honest pauses. The first test named above is the expected failure.

## With monitors

A monitor that has a full node tells those worlds apart. It passes on the headers that the frozen providers lack, and a node that gets them is unsynced after 3 blocks. The fault now needs those monitors to be missing or cut off as well.
A monitor without a full node sees only what the nodes see. A limit of 7 intervals would refuse about 0.1% of honest time and one of 3 about 5%, and either leaves a frozen tip `synced` for more than 2 blocks, so the limit stays.

A second reader found no way round either argument. Three blocks can be mined in any span of time, so no limit on a tip's age keeps the promise.

## Second reading

The sentence on a paused virtual machine holds. If neither clock moves, the node has no sign of the pause. Only a provider's answer before every reply would close the gap, which the providers can't bear.
