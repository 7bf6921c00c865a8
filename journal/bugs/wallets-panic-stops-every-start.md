# wallets-panic-stops-every-start: a failed assertion in the wallet would stop the node at each start

- **State:** fixed
- **Test:** `tests/market/seeds.rs::a_wallet_that_panics_at_every_start_leaves_its_node_running_and_gives_a_backup`
- **Found by:** a model that reviewed the code

No trigger is known. The test makes the disk's call panic.

**Cause.** Release builds check the wallet's invariants over facts that strangers shape. A panic in a service stops the node, and the same chain would repeat it. The owner gets the seed and a backup only through a running node.

**Fix.** A panic in the node's own work on the wallet ends the wallet for that run. The node goes on, the wallet's routes answer `bad_file`, and the words and the backup are read from the file. A panic in a request still ends only that request.

Such a wallet signs nothing, not even `cancel-all`, which needs the history that has just failed its checks. The owner can restore the words elsewhere.
