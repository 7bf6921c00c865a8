# fast-clock-waits-for-a-block: a node whose clock is far ahead is unsynced after a start, until the next block

- **State:** no fix possible
- **Test:** The audit's rule `served_nodes_get_synced`, which failed for this with seed 2703
- **Found by:** the audit

A node's clock was a year ahead, and it restarted. The run had stopped mining for two minutes, to wait for a prover on a loaded machine. The node said `chain_quiet`, and that its clock may be wrong, until the next block came.

In one world the clock is wrong and the chain has paused. In the other the clock is right, and every provider has been frozen for a year. The node has the same bytes, and must refuse in the second.
The rule was not changed, so the audit can fail in this way again. Nobody else has judged this argument.
