# background-node-keeps-passphrase: the node keeps KESTREL_PASSPHRASE, and hands it to hooks

- **State:** fixed
- **Test:** `tests/operator/installed.rs::no_node_keeps_a_passphrase_in_its_environment`
- **Found by:** a tester of 0.7.0

A script exported the variable and ran `kestrel start`. The locked node had it in its environment, and so had the program of `on_event`.

**Cause.** Children inherited the whole environment.

**Fixed.** The three secret variables are withheld from the background node and from that program. On Unix, `kestrel node` and `kestrel open` run themselves anew without them.
