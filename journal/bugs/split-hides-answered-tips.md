# split-hides-answered-tips: providers that answer a tip round by datagram lose their say to a split in the next second

- **State:** open
- **Test:** `crates/protocol/tests/rules/unproven.rs::a_split_just_after_the_answers_to_a_tip_round_does_not_hide_their_tips`
- **Found by:** a model that tried to refute the new rule

A node woke beside two backers of an invalid branch. Three honest providers answered its datagrams at once, with a valid tip whose header the node lacked. A split took them within a second, and the node confirmed the invalid block as uncertified.
Over TCP it refuses, because the headers come on the visit that brought the answer. It needs honest providers that have not yet dissented, and relays that do not bring their header.

**Cause.** A node leaves a header to its relays for 1 s before it visits a signer, and a tip that stays unproven counts as silence. A block's poll now makes that visit at once. A tip round does not, since nearly every wake has an unknown tip and each would then cost the providers a visit.

A cure could visit at once only when the answers name tips that can't lie on one chain, or when a block is about to need the round's vote.
