# split-hides-agreed-tip: liars that name the honest tip until a split keep a node from fetching its header

- **State:** fixed in part
- **Test:** `crates/protocol/tests/rules/unproven.rs::liars_that_name_the_honest_tip_until_a_split_do_not_hide_it`
- **Found by:** a model that tested the fix of [split-hides-answered-tips](split-hides-answered-tips.md)

Five providers answer a wake by datagram with the same valid tip, whose header no relay brings. Half a second later a split takes the three honest ones. The other two then sign a lighter invalid branch, and the node confirms it as uncertified.
Over TCP it refuses, because it has the heavier header by then. It also refuses if the split comes after a second.

**Cause.** A node leaves a tip on which all answers agree to its relays for 1 s. Until the split, this wake looks like any other, so a visit at once would cost the providers one for nearly every wake.

**Fixed.** A provider that is heard at a tip whose header the node lacks is [a no to every uncertified block](../unproven-tips.md) until that header comes. The note is saved, and no split, sleep or restart ends it.
It costs the providers nothing, and it does not matter whom the node visits first or who stalls. A made-up tip [expires](unproven-tip-never-expires.md).

## What remains

The header would also have shown the honest chain's work, and a heavier header stops a node whatever the count. Without it, backers that outnumber the honest providers get an invalid block shown at a lead of 3 over its parent.

In one world, an honest provider names a heavier tip and a split takes it, while two liars back an invalid branch. In the other, one liar names a made-up tip and falls silent, while two honest providers back the only chain. The rest are down in both.
The node has the same bytes, and one liar must not stop it in the second. `one_made_up_tip_delays_a_node_by_two_blocks_and_does_not_stop_it` tests that limit.

An answer now [brings the headers](../the-jam.md#headers-in-an-answer) of a tip that is at most 8 blocks above the node's target or that provider's last tip, or one block at a wake. There the window is closed, as `a_split_just_after_the_answer_to_a_probe_does_not_hide_that_providers_work` tests.

Release 0.6.0 had it too, for a split within one round trip of the answer. By datagram the window is 1 to 2 s. A split just before the wake has the same result in both.
