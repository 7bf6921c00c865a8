# outvoted-provider-misses-false-release: a false release passes if most providers that answer share its entries

- **State:** open
- **Test:** `crates/provider/tests/together/release.rs::one_honest_provider_keeps_a_node_from_a_false_release_that_the_others_share`
- **Found by:** a model that fixed N8

It is what remains of [N8](N8.md). Providers that started from a false release, or lie, can outvote one that has the true entries. A node also goes on if no provider gives a digest in 10 s, and asks again.

One honest provider against many, and one liar against many, give a node the same answers. Only a replay of the whole history tells them apart.
Starting that for any one provider lost: one liar could then make every node download the history, and either stop them all meanwhile or leave the wrong balances shown. `--verify-release` does it for one node.
