# provider-dissents-from-valid-deep-fork: an honest provider dissents from a valid fork of 12 blocks or more

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/signing.rs::a_full_node_is_shown_enough_of_a_deep_fork_to_follow_it`
- **Found by:** a model that tested Kestrel beside `litecoind`

A provider whose full node had lost its peers showed it the first 12 blocks of a heavier branch at every try. Those never outweighed the full node's own chain, so the provider went on dissenting, and lite nodes stayed in `conflict`.

**Fix.** The provider shows the branch up to a lead of 12, however deep the fork is. It fetches no block that the full node already has, and providers now give each other blocks of any depth, where they stopped at 100.
