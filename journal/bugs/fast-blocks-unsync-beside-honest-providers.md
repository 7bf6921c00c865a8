# fast-blocks-unsync-beside-honest-providers: Fast blocks keep a node unsynced beside two honest providers

- **State:** open
- **Test:** `tests/open-bugs/fast-blocks-unsync-beside-honest-providers.py`
- **Found by:** a model that checked a record of clients' calls

No fix has been tried.

**Promise:** B2, C12. It is the known limit L28, fast-blocks-outrun-rounds. Two recorded loads broke it.

**Steps:** Run four providers and three monitors. Pause two providers. Mine a block every 2 s for a minute.

**Got:** From 20 s on, all 20 answers are `awaiting_providers`, though two honest providers are in reach and none dissents. No balance is wrong.

**How often:** Every run.

**Cause:** While half of the roster is missing, each block waits for the whole `ROUND_DEADLINE` (`crates/protocol/src/limits.rs:110`). The node then trails by more than 2 blocks.
