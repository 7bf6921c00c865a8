# frozen-provider-turns-rejection-into-conflict: one long-frozen provider turns a dispute over one block into `conflict`

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/dissent.rs::dissents_from_a_later_block_do_not_revive_an_overruled_one`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

One of six providers froze at block 60 and was overruled. When two others dissented from block 101, the node went to `conflict`, though five had signed block 100.

**Cause.** The dissenters were counted once for the whole branch, so the old dissent had both a long lead and half of the voters.

**Fix.** Only dissents from the same block or an ancestor count towards a dissent's half.
