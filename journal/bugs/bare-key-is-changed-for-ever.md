# bare-key-is-changed-for-ever: an order with a bare key got `changed`, and the advice never helped

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::an_order_whose_preview_lacked_its_bare_key_is_told_so`
- **Found by:** a model that tried to break a fix

A program previewed without its key, and ordered with the key and `agreed`. It got `changed` in every round.

**Cause.** Only an order with a bare key [spends the oldest coin](disk-image-pays-bare-key-twice.md), which cost one more input than the preview had.

**Fix.** The refusal says that the preview needs the key too. Such a program must still be changed. Falling back to the usual coins would let its disk image pay twice again.
