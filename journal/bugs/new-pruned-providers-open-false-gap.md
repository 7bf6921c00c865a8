# new-pruned-providers-open-false-gap: New pruned providers give a wallet a lasting gap in blocks that it has searched

- **State:** open
- **Test:** `tests/open-bugs/new-pruned-providers-open-false-gap.py`
- **Found by:** a model that tested the core

No fix has been tried.

- **Promise:** W11, W8.
- **Steps:** A wallet searches all 561 blocks with its one provider. While the node is off, the roster changes to two others, whose full nodes keep the last 300 blocks. Start the node. Nobody lies, and no block was missed.
- **Got:** The base-coin total is unknown, because "older blocks were not searched", which is false. It stays so over new blocks and after a rescan. Only an unpruned provider can end that.
- **How often:** Every run. In the control the first provider stays listed, pruned just as far, and the total is given.
- **Cause:** crates/search/src/progress.rs:538. New providers start at the wallet's first block, which pulls `seen` down to there. `skip_pruned` records everything from `seen` up to their first block as lost, without regard to `front` or `once_whole`.
