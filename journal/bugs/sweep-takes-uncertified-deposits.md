# sweep-takes-uncertified-deposits: a sweep takes deposits that are not final

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/desk.rs::a_sweep_leaves_a_deposit_until_six_certified_blocks_lie_on_it`
- **Found by:** a model that tested 0.7.0

With two of three providers down, a sweep spent a deposit that the feed still called `confirmed`.

**Cause.** The sweep went by depth, and the feed by depth and the certificate.

**Fix.** The wallet has [one final height](../one-final-height.md), which is its certified height less six. Both go by it.
