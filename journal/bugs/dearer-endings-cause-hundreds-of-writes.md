# dearer-endings-cause-hundreds-of-writes: one output could make a provider write hundreds of endings

- **State:** fixed
- **Test:** `crates/provider/src/endings.rs::ever_dearer_endings_cause_a_dozen_writes_for_an_output` and `crates/provider/src/endings.rs::the_spare_keeps_up_with_a_fee_that_is_raised_by_the_usual_quarter`
- **Found by:** a model that read the changed checks

An ending replaced another if it took 1/256 more off the outputs, so that [the least raise of a fee](raised-cancellation-keeps-cheap-spare.md) would count.

**Fix.** The first step is still 1/256, and each further one is twice as large, up to a half. Four raises by the usual quarter each replace the spare, whatever the reserve. After more or smaller ones the spare may lag by one step, and still ends the offer.
One replacement in each block would have bounded only the rate, and refused a seller who raises a fee twice and leaves.
