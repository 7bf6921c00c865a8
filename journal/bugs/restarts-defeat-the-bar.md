# restarts-defeat-the-bar: restarts kept frozen providers from ever being barred

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/rivals.rs::restarts_on_the_losing_block_do_not_put_off_the_bar`
- **Found by:** a model that tested the core, on real processes; 0.5.0 has it too

Two of four providers froze on a block that lost a fork. A laptop that restarted every 40 blocks was still in `conflict` after 320.

**Cause.** At each start its heaviest header was the losing block, so the dissenters seemed to have been proved right, and their count was dropped.

**Fix.** They are proved right only by a chain with as much work as the node has counted against them.
