# stuck-payment-names-refused-remedy: a stuck payment names a bump that is refused

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::a_stuck_payment_whose_change_has_all_been_sent_names_the_bump_that_is_taken`
- **Found by:** a model that tested orders on the real programs

A payment of KST was followed by `send all` of the coin. The first named a bump of itself, which was refused.

**Cause.** The remedy did not ask whether a child could pay for an item that later ones rest on.

**Fix.** The remedy and the bump look for that change with one function. If there is none, the remedy names the last later item, whose new version pays for its ancestors.
