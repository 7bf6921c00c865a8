# dry-run-hides-bare-keys-payment: a dry run with a used bare key shows a fresh payment if its fee rate differs

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_dry_run_refuses_a_used_bare_key_as_its_order_would`
- **Found by:** a model that checked a record of clients' calls

**Cause.** A dry run took `key_reused` to mean that the key had placed nothing.

**Fix.** It gets the refusal that its order would.
