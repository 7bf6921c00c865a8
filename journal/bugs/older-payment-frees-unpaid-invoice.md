# older-payment-frees-unpaid-invoice: A payment from before the genesis frees an unpaid invoice's address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/older.rs::an_older_deposit_frees_no_address_that_awaits_its_payer`
- **Found by:** a model that tested a fix; no release had it

A shop that 0.5.0 had restored handed out all 500 addresses, and upgraded. Its next fresh address was that of an unpaid invoice.

**Cause.** The wallet took a newly found [older payment](../older-coin.md) for one that was made since the address was handed out.

**Fix.** Such a payment frees only a key that the wallet has not handed out.
