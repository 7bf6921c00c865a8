# title-cancels-columns-unit: `Amount (KST)` was paid in coin under a title that named Litecoin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::no_part_of_a_heading_hides_the_unit_that_another_names`
- **Found by:** a model that tested the operators' tools

**Cause.** The title and the column added to one set of assets, and a set with both allowed anything.

**Fix.** The column decides, then a title's stated unit, then its other words. Both assets in one place need `or` or `and`. A title is also searched for currency signs, for joined words such as `PayoutsUSD`, and for prefixes of KST.

A title is still free text: a currency that is on no list passes, unless it follows `in` or stands in brackets. Refusing every unknown word would refuse `Acme payouts` too. A second reader upheld that, once the common currencies' names were listed.
