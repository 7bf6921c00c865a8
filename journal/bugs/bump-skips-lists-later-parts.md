# bump-skips-lists-later-parts: raising a list's fee skips its later parts

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_bump_reaches_the_last_part_of_a_list_that_pays_the_wallet_itself`
- **Found by:** a model that tested the wallet

A list's first part paid one of the wallet's addresses. The child that raised the fee spent that output, and paid for one part of three.

**Cause.** The child took the largest output.

**Fix.** It takes the output that has the most parts among its ancestors.
