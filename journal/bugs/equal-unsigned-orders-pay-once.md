# equal-unsigned-orders-pay-once: two equal unsigned orders were both acknowledged, and one was paid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::two_equal_orders_are_not_both_acknowledged_by_one_payment`
- **Found by:** a model that tried to lose money with an outside signer

Two orders with no key, the same terms and the same coins have one transaction. Submitting the second gave the first one's item as a success. An offer with an end could likewise pass for its twin with none.
The second order is now refused while the first waits.
