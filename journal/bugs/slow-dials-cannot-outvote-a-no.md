# slow-dials-cannot-outvote-a-no: a node on a slow line takes minutes to outvote one frozen provider

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::backers_outvote_a_no_at_once_on_a_line_that_makes_every_dial_slow`, `crates/protocol/tests/rules/splits.rs::backers_outvote_a_no_at_once_although_one_is_far_slower_to_dial`, `crates/protocol/tests/rules/splits.rs::backers_that_go_on_taking_turns_are_never_believed`, `crates/protocol/tests/rules/splits.rs::backers_that_take_turns_are_never_believed_however_they_time_their_dials`
- **Found by:** a model that tried to break a fix

Eight of 14 providers were down, one was frozen and five were honest. A node behind a proxy whose calls took 0.3 to 1.2 s stayed unsynced for over 4 minutes. Release 0.5.0 took 11 s.

**Cause.** TCP repeats a dial that meets a split, so backers counted together in a [roll call](../standing-noes.md#the-roll-call) only if each dial took its usual time. That estimate started at 50 ms and rose by a quarter a dial.

The estimate also gave a wrong answer. In one world a block is valid, and its second backer is a second further away than the first. In the other it is invalid, and the two are in reach by turns. The dials end at the same instants in both.
The node waited for 2 minutes in the first world, and then showed the block in both. Liars could force TCP by answering no datagram.

**Fix.** A backer can make anything take longer, so no measured time is evidence. But it can't make bytes arrive while it is out of reach, and a far host's bytes keep arriving where a split's stop.
So the node streams echoes to its late backers, and makes the first sending again while those of enough come back together. A backer counts if its echoes have no gap of over 200 ms at that instant. The estimates are deleted.

| Option | Why it lost |
|---|---|
| The quickest dial to any provider stands in for the estimate | It was built, and cured an evenly slow line. If the honest provider is far away, the backers choose the quickest dial too |
| An estimate that never rises | It closes the wrong answer, and keeps a node behind a proxy unsynced beside far backers until the no expires |
| Let the estimate rise faster | Backers that take turns are then believed as much sooner |
| Measure the round trip on the open connection | A backer can lengthen it at will. A second reader tried that |
| Ask the system whether it repeated the dial | A proxy makes the dial, and does not say |
| Keep asking the first backer while the second connects | That shows each late backer in reach with the first, and not with each other |
| Stagger the dials, so that they end together | A proxy's delays vary by more than a split lasts, and two arrivals can lie on both sides of one change |
| Count the echoes, with no second sending | An honest provider that is in reach at that instant would not be asked |

**The price.** It falls only on a block with a no, beside backers that answer no datagram. The poll takes one visit and one round trip longer, and dials each provider once more. A late backer gets about 20 echoes a second until the second sending.
Splits of under 200 ms are not told apart. Nobody has measured how often Tor leaves a longer gap, which costs a failed poll.
