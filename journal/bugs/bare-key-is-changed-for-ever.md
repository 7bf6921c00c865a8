# bare-key-is-changed-for-ever: an order with a bare key got `changed` in every round

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::an_order_whose_preview_lacked_its_bare_key_is_placed_as_agreed`
- **Found by:** a model that tried to break a fix

A program previewed without its key, and ordered with the key and `agreed`. The order had one more input than the preview.

It came from the rule that such an order spends the oldest coin, which [was undone](disk-image-pays-bare-key-twice.md#a-fix-that-was-undone).
