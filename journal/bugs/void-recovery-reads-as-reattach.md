# void-recovery-reads-as-reattach: a stranger's payment with a made-up recovery payload was listed as `reattach`

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_payment_with_a_void_recovery_is_a_receipt`
- **Found by:** a model that followed the leads

The kind went by the payload's form. It now goes by whether the payload's output is the wallet's and got tokens, and is `unknown` while that can't be
told. The case passes, with and without its trigger.
