# usual-address-is-an-invoices: a plain `receive` gives the address of an unlabelled invoice

- **State:** fixed in part
- **Test:** `crates/wallet/tests/trading/addresses.rs::the_usual_address_is_no_invoices_and_changes_once_paid_until_none_is_left`
- **Found by:** a model that reviewed the wallet

The usual address was simply the newest one, whoever had been given it.

**Fix.** The wallet saves [why each address was given](../one-payer-per-address.md).

**A second reader upholds what remains, in part.** Release 0.6.0 may have given any key to a payer, so a restore from words has no address that is surely nobody's. It could only refuse every trader who restores.
`a_restore_shows_a_payers_key_0_as_its_usual_address_until_it_is_labelled` tests that limit. Two further ways were no limits, and are fixed: [a resumed copy](resumed-copy-gives-usual-address-to-payer.md) and [a high index](high-index-gives-key-0-to-payer.md).
