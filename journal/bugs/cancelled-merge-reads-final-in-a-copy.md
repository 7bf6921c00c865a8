# cancelled-merge-reads-final-in-a-copy: a copy takes a merge's cancellation for the merge

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::a_cancelled_merge_is_no_merge_to_a_copy`
- **Found by:** a model that tested orders on the real programs

The key of a cancelled merge gave restored words the cancellation as a `final` item. Nothing was lost.

**Cause.** A merge has the form of its own cancellation, and the two have the same tag.

**Fix.** The cancellation of such an order has a second tag on another input. A sweep or a migration of one single output has no input for that. Its cancellation moves the same output into the wallet, which is all that was ordered.
