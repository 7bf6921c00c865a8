# K10: a node stays synced for 45 s after it has lost every provider

- **State:** open
- **Test:** `crates/protocol/tests/rules/rounds.rs::a_node_that_has_lost_every_provider_says_so_unasked`, `crates/provider/tests/together/contact.rs::a_node_that_has_just_lost_its_providers_signs_no_offer`, `crates/protocol/tests/rules/rounds.rs::a_node_that_is_about_to_sign_asks_a_provider_and_is_unsynced_if_none_answers`
- **Found by:** a model that read the project's journal and docs

A node learnt of the loss only from missing heartbeats, and signed swaps meanwhile.

**Fixed.** Before it signs an offer or takes one, a node now waits for a statement that some provider signed after the order came. With none in 10 s it is `unsynced`, and the order is refused.
That costs each such order one visit, which is about three round trips. A market order and a maker need no such wait, because they sign only once a provider has vouched for the other side's coins.
Payments and cancellations do not wait, since a delay could only hurt them.

**Open.** The status still reads `synced`, and balances are confirmed, for up to 45 s. The first test named above is the expected failure. Some lag is unavoidable, since a cut line gives no bytes, but 19 s would do, as it does for a node with no peers.
We did not measure how often that would unsync a node with one slow provider, or a fleet whose providers are overloaded.

**No fix possible.** Frozen providers keep a node synced for 13 intervals. In one world every provider is frozen while miners go on, and in the other no block has been found. The node has the same bytes, and a gap of 12 intervals is a valid chain's own.
A shorter limit would only move the line, and refuse more honest pauses.
