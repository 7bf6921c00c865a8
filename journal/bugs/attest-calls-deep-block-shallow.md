# attest-calls-deep-block-shallow: With `--history-mb 0`, `attest` calls a block that is 110 deep too shallow

- **State:** open
- **Test:** `tests/open-bugs/attest-calls-deep-block-shallow.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** O32.
- **Steps:** Run a provider with `--history-mb 0` to block 760, and have it attest a release of block 650.
- **Got:** "block 650 is too shallow ... this node is at 700", while it is synced at 760. Releases at round heights work.
- **How often:** 2 of 2. It passes with the default history.
- **Cause:** src/snapshot/workshop.rs, `open`, takes the tip from the newest snapshot and the bundle log, which this provider does not keep.
