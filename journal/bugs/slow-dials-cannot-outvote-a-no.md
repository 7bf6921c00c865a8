# slow-dials-cannot-outvote-a-no: a node on a slow line takes minutes to outvote one frozen provider

- **State:** open
- **Test:** `crates/protocol/tests/rules/splits.rs::backers_outvote_a_no_at_once_on_a_line_that_makes_every_dial_slow`, `crates/protocol/tests/rules/splits.rs::backers_outvote_a_no_at_once_although_one_is_far_slower_to_dial`, `crates/protocol/tests/rules/splits.rs::backers_that_go_on_taking_turns_are_never_believed`
- **Found by:** a model that tried to break a fix

Eight of 14 providers were down, one was frozen and five were honest. A node behind a proxy whose calls took 0.3 to 1.2 s stayed unsynced for over 4 minutes. Release 0.5.0 took 11 s.

**Cause.** Backers count together in a [roll call](../standing-noes.md#the-roll-call) only if each dial took its usual time. That estimate starts at 50 ms and rises by a quarter a dial, so every backer counted alone for a dozen dials.

**Fixed.** The node's quickest dial to any provider stands in for the estimate, so a line that is evenly slow needs no learning. A wake or a change of network forgets that dial (`a_quick_line_before_a_wake_or_a_move_does_not_slow_the_vote_on_a_slow_one`).

**Fixed where UDP works.** Nothing sends a datagram twice, so every answer to a poll's first sending counts, however slow (`questions.rs::backers_outvote_a_no_at_once_although_one_is_far_slower_to_answer`).

## What remains

Behind a proxy, or if it answers no datagram, a backer whose dial takes far longer than the quickest counts alone until its estimate has risen. That takes about 2 minutes for a dial of 1 s, and 3 for one of 2.5 s.

In one world the block is valid, and its second backer is a second further away than the first. In the other the block is invalid, and the two are in reach by turns, so that the second one's dial gets through when TCP repeats it.
No split then has more backers than honest providers, so promise 3 demands a refusal. The node sees the same connections and answers at the same instants. 

**The node is wrong in both.** It waits for 2 minutes in the first world, and then shows the block in both, since the estimate rises in both. Liars can force TCP by answering no datagram. The last two tests are the expected failures.
A second reader found that, and refused the wait as a limit. An estimate that never rose would close the wrong answer, and would keep a node behind a proxy unsynced beside far backers until the no expires.

| Option | Why it lost |
|---|---|
| Measure the round trip on the open connection | A backer can lengthen it at will. A second reader tried that |
| Ask the system whether it repeated the dial | A proxy makes the dial, and does not say |
| Keep asking the first backer while the second connects | That shows each late backer in reach with the first, and not with each other. It helps a lone late one, and only if its turns are longer than the first one's round trip |
| Let the estimate rise faster | Backers that take turns are then believed as much sooner |

Both need an uncertified block with a no. The backers then do answer one poll and outnumber the noes, which is within promise 3's first limit.
