# remark-hides-titles-unit: a list titled `Payouts KST (net)` paid base coin to base-coin addresses

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_heading_that_names_another_unit_is_refused`
- **Found by:** a model that tried to break a fix

So did `Payouts (net (zloty))` and `KST Market payouts`, in 0.5.0 too.

**Cause.** An asset's name counted only in brackets, after `in`, or as a title's last word, so a remark hid it. Nested brackets were not read.

**Fix.** If nothing states the unit, an asset's name counts anywhere in a title. Brackets are read at every depth. Requiring a unit in each bracket was the first idea, but it would still have paid `KST payouts` in base coin.

**Cost.** `KST Market payouts` over base-coin addresses now needs a stated unit, such as `(LTC)`.
