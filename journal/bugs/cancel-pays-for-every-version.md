# cancel-pays-for-every-version: a cancellation pays for every old version of a later item

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::a_cancellation_pays_for_only_one_version_of_a_later_item`
- **Found by:** a model that tested the wallet

Cancelling a payment whose child had been bumped eight times cost 3.5 times what full nodes ask. The wallet summed the fees of all open descendants, although a mempool holds only one of several versions.

It now leaves out each descendant that another version outranks, and all that rests on it.
