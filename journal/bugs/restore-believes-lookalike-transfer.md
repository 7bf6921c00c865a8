# restore-believes-lookalike-transfer: a restored history believes a void transfer that has Kestrel's layout

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_restore_does_not_believe_a_void_transfer_that_has_kestrels_layout`
- **Found by:** a model that fixed [the rest of the bug](void-output-passed-on-reads-as-receipt.md)

Other software with the wallet's words passes on a void output, in just the form that Kestrel builds. A history that is restored from the words then lists tokens that never moved. The balance is right.

**Cause.** A restore has no replay of the past, and takes that form for a sign that the token rules were run.

**Fix.** The layout counts for nothing. `tokens` is null unless an entry proves it, and the payload's amount is given as `claimed_tokens`. [The journal](../restored-amounts.md#claims-apart-from-facts) has the rule and its cost.
