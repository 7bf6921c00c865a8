# common-lead-hides-pause: a lone provider's lead outlasted its clock's repair, and hid a pause

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/pauses.rs::nor_one_that_was_alone_when_the_block_came`
- **Found by:** a model that tried to break a fix

A block came while the only provider in reach was an hour fast. That clock was put right, and the node's virtual machine then stood still for an hour. The node stayed `synced` on the old block.

**Cause.** The node deducts the lead that [all providers had](lone-fast-provider-ages-new-block.md) when the block came, and never reduced it.

**Fix.** That lead is at most the present one of the fastest current provider.
