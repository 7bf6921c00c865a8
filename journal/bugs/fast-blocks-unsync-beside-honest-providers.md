# fast-blocks-unsync-beside-honest-providers: Fast blocks keep a node unsynced beside two honest providers

- **State:** no fix possible
- **Test:** `tests/open-bugs/fast-blocks-unsync-beside-honest-providers.py`
- **Found by:** a model that checked a record of clients' calls

**Promise:** B2, C12. It is the known limit L28, fast-blocks-outrun-rounds. Two recorded loads broke it.

**Steps:** Run four providers and three monitors. Pause two providers. Mine a block every 2 s for a minute.

**Got:** From 20 s on, all 20 answers are `awaiting_providers`, though two honest providers are in reach and none dissents. No balance is wrong.

**How often:** Every run.

**Cause:** While half of the roster is missing, each block waits for the whole `ROUND_DEADLINE` (`crates/protocol/src/limits.rs:110`). The node then trails by more than 2 blocks.

**Why it stays.** [Two worlds give the node the same bytes](fast-blocks-outrun-rounds.md), and each way out gives a wrong answer in one of them. A second reader built the first option, and weighed the rest on paper:

| Option | Why it lost |
|---|---|
| End the oldest round when the third block comes, if the missing providers were absent before | A backer that publishes three blocks at once gets the first shown before a returning provider can answer. With [the patch](../attempts/other-counts-of-votes.patch), 34 of 300 drawn runs of splits failed |
| A shorter deadline for those that were absent before | The same for a slower provider, and faster blocks still outrun it |
| Stay `synced` while the unshown blocks are under 10 s old | The node would be `synced` over 2 blocks behind a provider that it hears |
| Take the monitors' word that the missing ones are down | While half of the roster is missing, the monitors may be the ones that are cut off |
