# buffered-echoes-count-together: Behind a proxy that buffers, backers that are in reach by turns outvote a no

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/splits.rs::backers_that_take_turns_are_never_believed_behind_a_proxy_that_paces_their_bytes`, `crates/protocol/tests/rules/splits.rs::no_pacing_hides_a_turn_that_outlasts_the_lines_delay_by_200_ms`
- **Found by:** a model that read the vote's last changes

Two backers of an invalid branch are in reach by turns, beside one honest dissenter, and the other providers are out of reach. What each sends takes up to 1.4 s from the split to the node, as on two circuits of Tor.
The node showed the branch, as uncertified, in about 60% of 300 drawn runs. With no such delay it shows it in none.

That is within the first limit of promise 3, since the backers all answer one poll. It is not what the rule on echoes is meant to allow.

**Cause.** An echo's arrival shows that its backer was in reach when the echo passed the split, which may have been a whole round trip earlier. So two streams can arrive together although they never passed together.

**Fixed for steady delays.** Each echo has a nonce, so that a backer can't return one early. A backer counts only if its echoes arrive without a gap from the first sending until one that left after it has come back.
Wherever the split lies, that span covers the instant of the sending. `backers_that_take_turns_are_never_believed_behind_a_proxy_that_buffers` now passes.
An honest line must now leave no gap of 200 ms for a whole round trip, so one that jitters fails more polls. Nobody has measured that on Tor.

One of that test's 150 seeds had another cause. The bench let a heartbeat overtake a delayed `Welcome`, so the node hung up on the dissenter. With the bench mended, the test still fails under the old rule.

**Why the rest remains.** A proxy whose delay varies can fill the gaps. Take two honest backers that are always in reach, over lines of 1 s each way. Now take two that are in reach by turns of 0.4 s, where the line holds each byte until its backer's turn,
and then until it is 1 s old. The node gets the same bytes at the same instants, so no rule can tell the two apart. To refuse both is to let one frozen provider stop every node on a slow line, which was [a bug](slow-dials-cannot-outvote-a-no.md).
The first test plays that line, and is the expected failure.

Release 0.6.0 had no echoes, and by reading a wider hole. It went by an estimate of each dial's time, which backers could raise with no proxy at all.

## Second reading

A model that wrote none of this looked for a fix, and found none. The two worlds give the same bytes under any protocol, since a backer behind such a line *is* in reach, with a delay. These were argued, and not built:

| Idea | Why it fails |
|---|---|
| Refuse a stream whose round trips vary, as the test's do | A backer can hold each echo back until all take equally long. Honest lines that jitter would pay for nothing |
| Watch the streams for longer, or win several polls | The line can pace them for ever |
| Chain the echoes, so that each waits for the other backer's | The chain only runs at the line's delay, which a far honest pair has too |
| Have each backer sign its clock, or that it reaches the other | The backers are the liars |
| Read the round trip from TCP's acknowledgements | The proxy sends those |
| Count together only backers with a round trip under some bound | It hides shorter turns all the same, and stops every node on a slower line beside one frozen provider |
| Ask the silent providers throughout the span | They are repeated and dialled already, and are out of reach in both worlds |

The limit is a little wider than "a proxy". A backer that pads its turn's bytes could make any slow link with a deep queue pace them. Datagrams have it too, if the paths to the split differ by a turn.
Whoever can time splits that finely could also let both backers through at once, which the first limit of promise 3 allows. So no promise changes.

**What holds.** A backer that counts was never out of reach at the sending for longer than 200 ms and the delay between the split and the node. The second test checks that for turns of 0.3 to 1.9 s.

The expected failure used to fail in about one seed of 100, and an unrelated change made all of its 50 pass. Its proxy dropped what it should have held. It now holds both ways, and every length of turn fails.
