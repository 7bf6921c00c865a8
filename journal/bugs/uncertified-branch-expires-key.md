# uncertified-branch-expires-key: an invalid branch ends a key, and the payee is paid twice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/finality.rs::a_key_does_not_expire_on_an_uncertified_branch`
- **Found by:** a model that tested 0.7.0

With two of three providers down, the third backed an invalid block that spent a key's coin, and six blocks on top. A standby answered `key_expired`, the order was placed anew, and the valid chain held both payments.

**Cause.** A block was final by its depth alone.

**Fix.** The wallet has [one final height](../one-final-height.md), which is its certified height less six. The repeat gets `key_undecided`.
