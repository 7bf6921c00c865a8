# two-recoveries-name-one-entry: Two `reattach` orders that go to the signer together recover one entry, and both read final

- **State:** open
- **Test:** `tests/open-bugs/two-recoveries-name-one-entry.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** X6 (the node checks the transaction again), X4, W22.
- **Steps:** Detach deposits of 700 and 500 KST, and mine 101 blocks. In a watch-only wallet order `reattach` twice, sign both, and submit both.
- **Got:** Both are sent, pay their fee, and read `reattach ... final`. Only 700 KST are recovered; 500 stay detached.
- **How often:** 2 of 2. If the first is submitted before the second is ordered, all 1,200 come back.
- **Cause:** `plan_reattach` in crates/wallet/src skips only entries with a pending recovery, not those of waiting orders. outside/stale.rs, `check_again`, does not look for a pending recovery of the same entry.
