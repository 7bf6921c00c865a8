# sweep-reads-as-purchase-in-older-backup: an older backup takes a sweep for a purchase

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_copy_that_lacks_the_addresses_of_a_sweep_says_so_and_lists_no_trade`
- **Found by:** a model that tested 0.7.0

A desk raised its addresses from 10 to 100, swept, and restored the earlier backup. The history, the tax export and the news had a purchase that gained both assets, and the feed called itself whole.

**Cause.** Any gain of tokens with an input of the wallet's read as a purchase.

**Fix.** A transaction that pays only the wallet's change, from some inputs of its own and some that it does not know, is of the kind `unknown`. The history and the feed are then incomplete, and name `deposits open`.

A copy that has some deposit addresses can't tell a sweep with no input that it knows from a stranger's payment to a change address. It lists that as a receipt, so that no stranger can stop its exports.
