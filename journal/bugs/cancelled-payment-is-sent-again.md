# cancelled-payment-is-sent-again: a payment that read cancelled was sent again, and paid

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_cancellation_shuts_out_every_version_though_a_fork_has_removed_their_deposit`
- **Found by:** models that tested the wallet, the connectors and a record of requests

A bump added a second coin, and a fork removed the deposit that the first version spent. The cancellation left that deposit out, so it conflicted only with the
bump. Once it was mined, the first version had no living rival, and the wallet sent it.

An item now reads `cancelled` only when no version can be mined, and no version of an item that was called off is sent. A cancellation takes a removed deposit in if it must.
If providers lack the deposit, one transaction frees the confirmed coins and a second waits for the deposit, which can cost a second fee. See [what can still be mined](../what-can-be-mined.md).

The case passes, with and without its trigger.
