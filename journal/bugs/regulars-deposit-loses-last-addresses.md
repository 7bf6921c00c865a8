# regulars-deposit-loses-last-addresses: An early payer's deposit loses the ring's last addresses

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::an_early_payers_deposit_costs_none_of_the_last_addresses`
- **Found by:** a model that tested the wallet

**Cause.** Near the ring's end, a payment to one of its first keys counted as the start of a second lap.

**Fix.** No second lap begins while the first has keys left.
