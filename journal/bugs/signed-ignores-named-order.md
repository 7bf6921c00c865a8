# signed-ignores-named-order: `/signed` takes another order's PSBT for the named one

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::a_placed_orders_psbts_do_not_pass_for_those_of_an_order_that_waits_no_more`
- **Found by:** a model that tested the wallet

A placed order's PSBT, submitted under a discarded order's number, got the first one's item.

**Cause.** A number counted only while its order waited.

**Fix.** The wallet remembers the transaction and the key of every number.
