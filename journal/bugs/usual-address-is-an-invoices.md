# usual-address-is-an-invoices: a plain `receive` gives the address of an unlabelled invoice

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::the_usual_address_is_no_invoices_and_changes_once_paid_until_none_is_left`
- **Found by:** a model that reviewed the wallet

The usual address was simply the newest one, whoever had been given it.

**Fix.** The wallet saves [why each address was given](../one-payer-per-address.md).
