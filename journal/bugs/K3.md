# K3: a node that starts just after a reorganisation confirms the old fork

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/signing.rs::a_nonce_is_answered_from_the_tip_that_the_full_node_has_now`
- **Found by:** a model that wrote the independent check

A node that started 13 ms after a reorganisation of 8 blocks confirmed the old fork. Its providers had answered its nonce from the tip that they last heard, which a long poll can leave a second old, and the promise was narrowed to signed blocks.

A provider now holds each `Hello` that has a nonce, asks its full node for the tip, and answers once it has that tip's header. One call serves all who came before it, and a bucket keeps the calls to about 50 a second.
All reads of the tip are in one loop, because two tasks could deliver an older tip after a newer.

A start or a visit costs one more call to the full node, and up to 20 ms in a crowd. A provider whose full node hangs answers no nonce, where it used to answer for 8 s.
A block that reaches the full node after that call is still news on its way, as it is for any client.

The slight change of timing pushed one modelled wait from under 15 s to 15.2 s. 7457b59 had the same tail in 2 of 10 seeds: a relay's retries could skip 8 s past the end of a provider's ration. It now tries just after that end, and the longest of ten seeds is 10.1 s.
