# bare-key-is-changed-for-ever: an order with a bare key got `changed`, and the advice never helped

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::an_order_whose_preview_lacked_its_bare_key_is_placed_as_agreed`
- **Found by:** a model that tried to break a fix

A program previewed without its key, and ordered with the key and `agreed`. It got `changed` in every round.

**Cause.** Only an order with a bare key [spends the oldest coin](disk-image-pays-bare-key-twice.md), which cost one more input than the preview had.

**Fix.** If the oldest coin would break what was agreed, the order takes the usual coins. A disk image can then repeat it, as in 0.5.0.
