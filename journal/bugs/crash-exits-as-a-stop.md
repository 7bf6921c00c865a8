# crash-exits-as-a-stop: a node whose signer or responder had died ended with success

- **State:** fixed
- **Test:** `crates/provider/tests/together/datagrams.rs::a_provider_stops_when_a_signers_thread_dies`
- **Found by:** a model that read the code

A service manager that restarts only on failure would have left the provider down. The same held for a node that found its release false and could not save that verdict.

**Cause.** Both called `Handle::stop`, which carries no reason.

**Fix.** `Handle::fail` keeps the first fault, and `Node::wait` returns it.
