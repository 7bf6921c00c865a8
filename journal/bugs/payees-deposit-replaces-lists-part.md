# payees-deposit-replaces-lists-part: a payee's deposit takes over a list's final item

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_payees_deposit_is_no_version_of_the_next_part`
- **Found by:** a model that tested the wallet

A payee spent what a list's first part gave her, repeated the second part's payment, and added a deposit to the shop. The shop's final item took her txid, and the deposit had no item.

**Cause.** Any spender of any output of one part that began with the next part's payments counted as that part.

**Fix.** A later part must spend the wallet's own change of another version of the part before it, and have the list's tag.
