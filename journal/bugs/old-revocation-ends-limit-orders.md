# old-revocation-ends-limit-orders: The upgrade ends limit orders if the network has ever revoked a release

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/revoked.rs::a_limit_order_keeps_its_rest_and_its_bound_when_its_amounts_go`
- **Found by:** a model that tested upgrades

Under 0.5.0 a limit order had bought 100 of 500 KST, on a network that had once revoked a release which no node ran. After the upgrade the order read `final`, with nothing resting and no reason.

**Cause.** The amounts that 0.5.0 saved name no release, so any revocation drops them. An order counted what it had traded by those amounts. It was therefore stopped, and its line read as lost.

**Fix.** A line counts by the payloads that the wallet has signed, which rest on no ledger. No revocation stops an order any more. A swap that a corrected ledger shows as void still counts against the order, so the order can't trade too much.
