# limit-order-repeat-reads-key-reused: a limit order's repeat at another fee rate or limit gets `key_reused`

- **State:** fixed
- **Test:** `tests/market/kinds.rs::a_repeat_with_a_previews_key_may_name_other_fees_or_another_limit`
- **Found by:** a model that checked its record of clients' requests

The client was told that the key of its live order belonged to another.

**Cause.** A key that names no coin was compared with the whole request.

**Fix.** A preview's key finds its limit order by the side, the amount and the form of the rest. A quote's no longer depends on its fee settings, which the command fills in from the preview.
