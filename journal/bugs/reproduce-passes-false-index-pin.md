# reproduce-passes-false-index-pin: `snapshot verify --reproduce` passed a false pin of the index

- **State:** fixed
- **Test:** `tests/operator/index.rs::a_release_pins_the_index_that_its_providers_sign_and_a_false_pin_is_found`
- **Found by:** a model that tested the operators' tools

With the full node named by `KESTREL_RPC_URL`, the command only warned that it had not checked the index, and exited 0.

**Cause.** It read a node's variables, which leave out a provider's.

**Fix.** It reads both. A full node that is named but lacks a login is now an error too.
