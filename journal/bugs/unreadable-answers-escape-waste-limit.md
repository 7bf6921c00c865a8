# unreadable-answers-escape-waste-limit: One provider makes a wallet download 235 MB in two minutes

- **State:** fixed
- **Test:** `crates/messages/src/waste.rs::a_provider_rests_after_padding_garbage_or_a_large_answer_of_another_kind`
- **Found by:** a model that tried to break a fix

A provider answered each lookup or step with 4.7 MB that did not decode.

**Cause.** Only the search weighed answers, and only those that had decoded.

**Fix.** The node weighs every reply of a provider to the search as it arrives, and does not call one that has sent too much of no use. Calls that are [open already](silent-provider-costs-whole-blocks.md) still get their replies.
