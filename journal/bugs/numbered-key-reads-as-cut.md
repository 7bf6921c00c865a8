# numbered-key-reads-as-cut: a program's numbered key is refused as a cut preview's key

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** a model that tried to break a fix

After `paymentrequest20270209002`, the key `paymentrequest202702090023` gets `bad_request`. Both must have 24 letters or more, no separator, and none of `b`, `i`, `o` and `1`.

**Cause.** One holds the other, as [two pieces of a preview's key](cut-preview-key-pays-twice.md) do.

**Fix.** A preview's key now repeats its prefix throughout, so its pieces show what they are. The rule that compared two bare keys is gone.
