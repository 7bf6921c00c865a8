# old-split-spends-noes: a split of over 2,016 blocks spent the noes of a live majority

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::a_chain_stays_alive_when_its_fork_has_left_memory`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

An invalid branch had 2,600 blocks against 2,400. Its two rejecters went down, the node restarted, and it confirmed the branch.

**Cause.** A chain whose fork point had left memory counted as dead.

**Fix.** The disputed block's parent stands in for that point.
