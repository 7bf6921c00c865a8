# buffered-echoes-count-together: Behind a proxy that buffers, backers that are in reach by turns outvote a no

- **State:** open
- **Test:** `crates/protocol/tests/rules/splits.rs::backers_that_take_turns_are_never_believed_behind_a_proxy_that_paces_their_bytes`
- **Found by:** a model that read the vote's last changes

Two backers of an invalid branch are in reach by turns, beside one honest dissenter, and the other providers are out of reach. What each sends takes up to 1.4 s from the split to the node, as on two circuits of Tor.
The node showed the branch, as uncertified, in about 60% of 300 drawn runs. With no such delay it shows it in none.

That is within the first limit of promise 3, since the backers all answer one poll. It is not what the rule on echoes is meant to allow.

**Cause.** An echo's arrival shows that its backer was in reach when the echo passed the split, which may have been a whole round trip earlier. So two streams can arrive together although they never passed together.

**Fixed for steady delays.** Each echo has a nonce, so that a backer can't return one early. A backer counts only if its echoes arrive without a gap from the first sending until one that left after it has come back.
Wherever the split lies, that span covers the instant of the sending. `backers_that_take_turns_are_never_believed_behind_a_proxy_that_buffers` now passes.
An honest line must now leave no gap of 200 ms for a whole round trip, so one that jitters fails more polls. Nobody has measured that on Tor.

One of that test's 150 seeds had another cause. The bench let a heartbeat overtake a delayed `Welcome`, so the node hung up on the dissenter. With the bench mended, the test still fails under the old rule.

**Why the rest is open.** A proxy whose delay varies can fill the gaps. Take two honest backers that are always in reach, over lines of 1 s each way. Now take two that are in reach by turns of 0.4 s, where the line holds each byte until its backer's turn,
and then until it is 1 s old. The node gets the same bytes at the same instants, so no rule can tell the two apart. To refuse both is to let one frozen provider stop every node on a slow line, which was [a bug](slow-dials-cannot-outvote-a-no.md).
The test's proxy is cruder, and only slows what the backers send.

Release 0.6.0 had no echoes, and by reading a wider hole. It went by an estimate of each dial's time, which backers could raise with no proxy at all.
