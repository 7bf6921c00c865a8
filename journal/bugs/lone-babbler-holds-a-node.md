# lone-babbler-holds-a-node: A dissent that was taken back holds a node for 30 s more

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/questions.rs::a_provider_that_takes_back_a_dissent_of_an_earlier_boot_is_sent_a_nonce_at_once`
- **Found by:** a model, among fresh seeds

In seed 15004058 of `lab faults --family lone-babbler`, a node was still two blocks behind 20 s after the babbler had turned honest. It was synced, and no answer was wrong.

**Cause.** The babbler had dissented under a made-up boot. Its later word, which backed the block, could erase that note only once it had answered a nonce. The node sends one such nonce for each new boot, and that one had failed.
The next waited for the back-off of seven failed visits. An honest provider that dissents, restarts and sheds the node's first nonce would do the same.

**Fix.** Each new tip of a provider that has notes from another boot gets a nonce, within the poll window, as a new boot does.
