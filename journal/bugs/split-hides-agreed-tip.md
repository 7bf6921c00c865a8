# split-hides-agreed-tip: liars that name the honest tip until a split keep a node from fetching its header

- **State:** open
- **Test:** `crates/protocol/tests/rules/unproven.rs::liars_that_name_the_honest_tip_until_a_split_do_not_hide_it`
- **Found by:** a model that tested the fix of [split-hides-answered-tips](split-hides-answered-tips.md)

Five providers answer a wake by datagram with the same valid tip, whose header no relay brings. Half a second later a split takes the three honest ones. The other two then sign a lighter invalid branch, and the node confirms it as uncertified.
Over TCP it refuses, because it has the heavier header by then. It also refuses if the split comes after a second.

**Cause.** A node leaves a tip on which all answers agree to its relays for 1 s. Until the split, this wake looks like any other, so a visit at once would cost the providers one for nearly every wake.

By the code, two more cases leave the header for 1 to 2 s. Neither has a test:

- The one signer that the node visits at once is a liar that names the honest tip and stalls.
- The liars are over half of the answers, name a higher tip and stall its headers.

A cure could count a provider that has answered with an unproven tip as a no to every uncertified block, until its tip is known. That must not let a made-up tip hold a node for good.
