# copy-replaces-parent-of-placed-order: an older folder refuses a key as placed, and then replaces that order's parent

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_does_not_replace_the_parent_of_an_order_whose_key_it_has_refused`
- **Found by:** a model that tested the fixes

This is the rest of [copy-replaces-order-it-calls-placed](copy-replaces-order-it-calls-placed.md). A rent spent the change of an earlier unmined payment, and an older folder was put back. It refused the rent's key.
Its next payment, at a higher fee, replaced the earlier one, so the landlord got nothing. If that parent had no key, the rent's key was still refused 8 blocks later. A restart after the refusal lets the next payment replace the order itself.

**Cause.** The copy holds back only the refused order's own inputs, which here are outputs that it has never seen. Providers list no parent without a tag, and the copy does not save which orders it has refused.

**To try.** Providers could list the inputs of a tagged transaction's unmined ancestors too, and the copy could save what it holds back. No fix has been built.
