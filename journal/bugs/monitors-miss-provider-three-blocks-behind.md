# monitors-miss-provider-three-blocks-behind: Monitors don't report a frozen provider until it is six blocks behind

- **State:** open
- **Test:** `tests/open-bugs/monitors-miss-provider-three-blocks-behind.py`
- **Found by:** a model that tested the core

No fix has been tried.

- **Promise:** N3, N2.
- **Steps:** Freeze the full node of one of five providers. Mine three blocks, wait 100 s, and start a node.
- **Got:** All three monitors call the provider `current`, with no outage and an uptime of 1.0, though it has lacked a block for 100 s. "Late" should be reported after 45 s. The start waits 45 s for its base-coin total. So does each later start, and a restore for its KST, until the sixth block.
- **How often:** Every run. In the control it is six blocks behind, and the total takes 1 s.
- **Cause:** crates/protocol/src/check/watch.rs:370. A real frozen provider dissents as `lacking`. While the lead is under 6 (crates/protocol/src/check/choice.rs:162), that clears both `far_since` and `lacking`, even once the dissent is overruled. The node calls it stuck for dissenting from the shown block, but no monitor times that.
