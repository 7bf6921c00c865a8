# plain-serial-hides-mweb-payment: with `rpcserialversion=1`, providers denied holding a payment out of MWEB

- **State:** fixed
- **Test:** `crates/chain/src/block.rs::a_payment_out_of_mweb_is_read_from_a_full_node_that_leaves_out_its_data`
- **Found by:** a model that tested the fixes to the commands

Such a full node gives two empty lists. The fix of [unmined-misses-mweb-payments](unmined-misses-mweb-payments.md) took their two zeros for a marker and flags. Flags are never zero, and the reader now knows that.
