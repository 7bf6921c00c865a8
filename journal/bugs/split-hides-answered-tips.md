# split-hides-answered-tips: providers that answer a tip round by datagram lose their say to a split in the next second

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/unproven.rs::a_split_just_after_the_answers_to_a_tip_round_does_not_hide_their_tips`
- **Found by:** a model that tried to refute the new rule

A node woke beside two backers of an invalid branch. Three honest providers answered its datagrams at once, with a valid tip whose header the node lacked. A split took them within a second, and the node confirmed the invalid block as uncertified.
Over TCP it refuses, because the headers come on the visit that brought the answer. It needs honest providers that have not yet dissented, and relays that do not bring their header.

**Cause.** A node leaves a header to its relays for 1 s before it visits a signer, and a tip that stays unproven counts as silence. A block's poll made that visit at once. A tip round did not, since nearly every wake has an unknown tip and each would then cost the providers a visit.

**Fixed.** A tip round [visits one signer of each unknown tip at once](../../docs/spec/datagrams.md) if the answers name two unknown tips, or the node knows an uncertified rival. A wake whose answers agree costs no visit, and one beside two late providers costs one.

Liars could still hide the header, which was [a bug of its own](split-hides-agreed-tip.md).
