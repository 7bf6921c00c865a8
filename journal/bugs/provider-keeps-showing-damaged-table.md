# provider-keeps-showing-damaged-table: a polled provider that has mended a damaged table gives no balances until the next block

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/deep_forks.rs::a_provider_publishes_its_block_again_once_it_has_replayed_it_after_damage`
- **Found by:** a model that tested the core

The status was `synced`, and every balance got `local_fault`.

**Cause.** A provider's status does not change during a fall-back, so clients kept the view with the damaged table.

**Fix.** The machine puts its status out again whenever it has replayed the block that the status names.
