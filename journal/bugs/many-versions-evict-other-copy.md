# many-versions-evict-other-copy: a payment with over 64 versions evicts another copy's order

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/copies.rs::a_payment_with_any_number_of_versions_replaces_no_order_of_another_copy`
- **Found by:** a model that read the code

Providers refused a payment, since another copy's order had its coin. Its 65th bump evicted that order.

**Cause.** A submission with more rivals or payees than it could name named their coins instead, which allows any eviction.

**Fix.** It names those that mempools are likeliest to hold, and providers refuse it if it would evict anything else. It may name 100, which is the most that a full node evicts.
