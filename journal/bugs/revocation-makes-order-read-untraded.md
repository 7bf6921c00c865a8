# revocation-makes-order-read-untraded: after a revocation, a filled limit order read "nothing traded"

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/revoked.rs::a_limit_order_counts_what_it_has_bought_and_spent_when_its_amounts_go`
- **Found by:** a model that tested the operators' tools

It took an order whose tokens had since been spent. Its key also got `key_used_elsewhere`. An upgrade from 0.5.0 did the same, on a network that had ever had a revocation.

**Cause.** A revocation drops the saved amounts, and the order's figures counted an unknown amount as 0.

**Fix.** An order's figures and receipts fall back on the payload that the wallet signed, as [its line does](old-revocation-ends-limit-orders.md). The part's own item stays unknown.
