# stale-provider-lets-cut-off-node-sign: a provider that is behind counts as contact before a swap is signed

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rounds.rs::a_provider_that_is_behind_is_no_contact_for_a_node_that_is_about_to_sign`
- **Found by:** a model that tested the core

One of three providers had a stuck full node, and nodes listed it as `behind`. The other two were lost, and 5 blocks were mined. For 19 s the nodes still signed offers, takes and market orders.

The [wait before signing](K10.md) took a new statement of any provider, though the node's state goes only by current ones. It now takes only a current provider's, and only once the node has the header of the block that it names.

Market orders and makers took such a provider's word that coins are unspent. That word now counts only from a current provider whose tip is within 2 blocks of the node's
(`tests/market/providers.rs::nobody_signs_on_the_word_of_a_provider_that_is_behind`).
