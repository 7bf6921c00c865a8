# long-absence-lets-liar-undo-shown-past: after a week away, one liar makes a node throw away the past that it had shown

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/disputes.rs::one_liar_undoes_no_shown_block_after_an_absence_longer_than_the_headers_in_memory`
- **Found by:** a model that tested the core

A node that had shown block 320 went back to block 1.

**Cause.** The verified height was taken as 0 once the headers in memory no longer reached the shown block.

**Fix.** That height starts at the verified block and keeps its last known value. It never exceeds the ledger's.
