# link-with-open-amount-is-refused: A link with an empty or zero amount can't be paid

- **State:** fixed
- **Test:** `crates/wallet/src/intents/link.rs::a_payment_keeps_to_the_amount_of_its_link`
- **Found by:** a model that checked outside systems

**Cause.** The reader refused an empty amount, and the link then refused zero.

**Fix.** Both leave the amount to the payer.
