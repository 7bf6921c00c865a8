# repeated-dial-passes-for-prompt: Backers that were never in reach together get an invalid block shown

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/changing_splits.rs::a_late_dial_is_late_although_it_is_the_only_one`
- **Found by:** a model, among fresh seeds

A dial that TCP had repeated after a split passed for prompt, because it was the node's only one. Drawn split 15002096 showed it, by datagram.

**Fix.** Answers by datagram count towards the quickest dial. 27,000 further splits passed. The fix has had no second reader.
