# regulars-deposit-loses-last-addresses: An early payer's deposit loses the ring's last addresses

- **State:** open
- **Test:** `tests/open-bugs/regulars-deposit-loses-last-addresses.py`
- **Found by:** a model that tested the wallet

No fix has been tried.

- **Promise:** W45, W34.
- **Steps:** No fault. Give 482 payers a labelled base-coin address each. The newest pays, and then the first does. Ask for a fresh address.
- **Got:** `no_fresh_address`, which says that all 500 have been handed out. Eighteen never were.
- **How often:** 3 of 3. If payer 101 pays in place of the first, all 500 are given.
- **Cause:** `crates/wallet/src/ring.rs:112` takes a payment to one of the first keys for the start of a second lap, while the first lap has keys left. Line 41 then counts those as handed out and unpaid.
