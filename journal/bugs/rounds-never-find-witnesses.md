# rounds-never-find-witnesses: a node repeated a block's round for ever, although the block's backers were in reach

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/splits.rs::providers_that_keep_returning_do_not_make_rounds_repeat_for_ever`
- **Found by:** a model that read the witnesses' rule; it is in no release, and has not been shown on real nodes

Four of nine providers signed a block, and five hung. Some of the five were heard now and then. In 13 of 1,500 drawn schedules, the node had not shown the block after 200 s.

**Cause.** A round does not call a provider that has answered, so a backer became a [witness](../votes.md#only-witnesses-outvote-the-absent) only if its heartbeat fell between the two calls.
A round and a heartbeat both take 10 s, so a backer that missed one round missed them all. A round that misses only absent providers needs no heartbeat, but each provider that was heard again ended the absence of all.

**Fix.** The round that follows a lack of witnesses calls those providers too. A first round still calls none of them.
The longest wait in the same schedules is now 49 s. That is one round, in which the node hears nobody for over 5 s after its calls, so the deadline starts again.
