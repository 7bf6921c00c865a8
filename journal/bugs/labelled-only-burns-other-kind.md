# labelled-only-burns-other-kind: `receive --fresh --only --label` uses up addresses of the other kind

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::payers_of_each_kind_in_turn_get_every_address_of_both_rings`
- **Found by:** a model that tested the wallet

**Cause.** `--only` also renewed the other kind whenever its newest address had a label or had been paid. That address went to no payer, and so never came free.

**Fix.** With `only`, no key of the other kind is handed out. Its address is empty unless one is out and unpaid.
