# buffered-echoes-count-together: Behind a proxy that buffers, backers that are in reach by turns outvote a no

- **State:** open
- **Test:** `crates/protocol/tests/rules/splits.rs::backers_that_take_turns_are_never_believed_behind_a_proxy_that_buffers`
- **Found by:** a model that read the vote's last changes

Two backers of an invalid branch are in reach by turns, beside one honest dissenter, and the other providers are out of reach. What each sends takes up to 1.4 s from the split to the node, as on two circuits of Tor.
The node showed the branch, as uncertified, in about 60% of 300 drawn runs. With no such delay it shows it in none.

That is within the first limit of promise 3, since the backers all answer one poll. It is not what the rule on echoes is meant to allow.

**Cause.** An echo's arrival shows that its backer was in reach when the echo passed the split, which may have been a whole round trip earlier. So two streams can arrive together although they never passed together.

**A fix, which has not been tried.** Give each echo a nonce, so that a backer can't return one early. Count a backer only if its echoes arrive without a gap from the first sending until one that left after it has come back.
Wherever the split lies, that span covers the instant of the sending. It costs one more round trip.
