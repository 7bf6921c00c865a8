# changing-the-token-locks-out-stop: Changing the API token as the manual says locks out the owner, and keeps the old token

- **State:** open
- **Test:** `tests/open-bugs/changing-the-token-locks-out-stop.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** A3 and U3. docs/api.md: "To change the token, delete its file and restart the node."
- **Steps:** Run `kestrel start`. Delete `api.token`, and run `kestrel stop` and `kestrel start`.
- **Got:** `stop` exits 1, with advice to name another `--data-dir`. `start` exits 0, with "running already". The old token still opens the wallet, while the owner's wallet commands are refused. No command of Kestrel's can stop that node, and it has no terminal.
- **How often:** 3 of 3. It passes if the node is stopped first.
- **Cause:** src/background.rs:64 stops a node only by `POST /v1/stop`, with the token from that file. The running node neither writes the file again nor drops the old token.
