# slow-dials-cannot-outvote-a-no: a node on a slow line takes minutes to outvote one frozen provider

- **State:** open
- **Test:** `crates/protocol/tests/rules/splits.rs::backers_outvote_a_no_at_once_on_a_line_that_makes_every_dial_slow`, `crates/protocol/tests/rules/splits.rs::backers_outvote_a_no_at_once_although_one_is_far_slower_to_dial`
- **Found by:** a model that tried to break a fix

Eight of 14 providers were down, one was frozen and five were honest. A node behind a proxy whose calls took 0.3 to 1.2 s stayed unsynced for over 4 minutes. Release 0.5.0 took 11 s.

**Cause.** Backers count together in a [roll call](../standing-noes.md#the-roll-call) only if each dial took its usual time. That estimate starts at 50 ms and rises by a quarter a dial, so every backer counted alone for a dozen dials.

**Fixed.** The node's quickest dial to any provider stands in for the estimate, so a line that is evenly slow needs no learning. A wake or a change of network forgets that dial (`a_quick_line_before_a_wake_or_a_move_does_not_slow_the_vote_on_a_slow_one`).

**What remains** is a backer that takes far longer than that, and the second test is its expected failure. A dial that met a split looks the same, so to believe each provider's first dial would let backers that take turns carry an invalid block.

**Fixed where UDP works.** Nothing sends a datagram twice, so every answer to a poll's first sending counts, however slow (`questions.rs::backers_outvote_a_no_at_once_although_one_is_far_slower_to_answer`).
The bug remains behind a proxy, and for a backer that answers no datagram. A poll that fails only so is repeated at once, so the wait is no longer than it was.

## Second reading

The argument holds for a first dial through a proxy. Tried: measuring the round trip on the open connection, which a backer can lengthen at will. A direct line has the untried datagram, so the bug is not beyond a fix there.
