# made-up-block-outruns-monitors-veto: two monitors pass the third's veto with a root above the tip

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors_roots.rs::two_monitors_cannot_outrun_the_thirds_veto_with_a_block_above_the_target`
- **Found by:** a model that read the code

Two lying monitors signed a root for a made-up block, three above the tip. The node took it at once, although it had the honest third's root for the tip. With one lying provider to open it, that could make a false total sure.

**Cause.** A monitor that is over 2 blocks behind a root has no veto, and the root's own height was believed.

**Fix.** A root that not all monitors have signed counts only once its block is on the node's target.
