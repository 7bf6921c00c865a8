# private-broadcast-strands-later-payments: beside a full node with `privatebroadcast`, chained payments were refused

- **State:** fixed
- **Test:** `crates/provider/tests/together/refusals.rs::a_payment_waits_for_a_parent_that_the_full_node_has_taken_and_does_not_hold_yet`
- **Found by:** a model that read Bitcoin Core's release notes

With that setting, `sendrawtransaction` succeeds and the mempool gets the transaction only when a peer sends it back. A child in the same submission then lacked its input, and the provider passed that refusal on. The wallet tried again only at the next block.

**Fix.** If the full node has taken an ancestor and does not hold it, the provider tries the submission again for 15 s, and otherwise gives no verdict. The provider's manual also advises against the setting. The test imitates it; Bitcoin Core itself was not run.
