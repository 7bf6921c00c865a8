# signer-sent-order-is-called-a-copys: a bare key's repeat calls the signer's own transaction another copy's, and says to order anew

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tested the operators' tools

The repeat got `key_undecided`, with the advice to preview anew. That paid twice.

**Cause.** Every listed transaction that the wallet had not signed counted as another copy's.

**Fix.** One whose PSBT this wallet gave out does not. The repeat gives the same PSBTs.
