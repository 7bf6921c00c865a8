# high-index-gives-key-0-to-payer: after `--index 499`, `--fresh` gives away the key that is kept for the usual address

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/addresses.rs::skipping_to_the_last_index_costs_no_wallet_its_usual_address`
- **Found by:** a model that tested the wallet as a shop

A new wallet named index 499, and its second address was key 0. A plain `receive` was then refused for good, and a restore would have shown that payer's address as the usual one.

**Cause.** Key 0 went to a payer once no higher index was left, although the lower ones had only been skipped.

**Fix.** It does so only once every other address has been used.
