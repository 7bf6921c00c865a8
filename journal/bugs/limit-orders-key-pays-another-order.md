# limit-orders-key-pays-another-order: a limit order's key signs a payment

- **State:** fixed
- **Test:** `tests/market/kinds.rs::no_previews_key_places_another_kind_of_order`
- **Found by:** a model that tested orders on the real programs

The key from the preview of `buy 10 --rest` was sent with `send 0.5`, which was signed.

**Cause.** Only a key that names a coin had a hash of what was ordered.

**Fix.** A key that names no coin has one too, in a third version of the text. Such a key is carried out only by the run that gave it out, so no key of an earlier release can place a new order. Putting the hash in the nonce would have kept the format, and left 32 bits to tell equal previews apart.
