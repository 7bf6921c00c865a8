# fresh-address-repeats: from the 20th on, each fresh address was the same

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/outputs.rs::each_fresh_address_is_new_and_is_found_by_a_restore`
- **Found by:** models that tested the wallet, the API and a record of requests

Keys stopped at BIP44's gap of 20, for the sake of other wallets. A refusal would have been for good in a shop that is paid only in coin, whose token keys stay unpaid.
`fresh` now goes on round the ring, all of which every copy looks up. Another wallet needs a higher gap limit to see such a payment, and the manual says so.

The case passes, with and without its trigger.
