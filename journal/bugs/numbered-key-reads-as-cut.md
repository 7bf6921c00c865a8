# numbered-key-reads-as-cut: a program's numbered key is refused as a cut preview's key

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/versions.rs::a_long_numbered_key_is_taken_after_one_that_it_begins_with`
- **Found by:** a model that tried to break a fix

After `paymentrequest20270209002`, the key `paymentrequest202702090023` gets `bad_request`. Both must have 24 letters or more, no separator, and none of `b`, `i`, `o` and `1`.

**Cause.** One holds the other, as [two pieces of a preview's key](cut-preview-key-pays-twice.md) do.

**Fix.** A preview's key now repeats its prefix throughout, so its pieces show what they are. The rule that compared two bare keys is gone.
