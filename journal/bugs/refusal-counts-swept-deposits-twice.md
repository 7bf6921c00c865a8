# refusal-counts-swept-deposits-twice: swept deposits are counted twice until the next block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_refusal_counts_no_deposit_that_an_unmined_sweep_has_moved`
- **Found by:** a model that tested 0.7.0

A desk with 1,000 KST swept them. A refusal then said that 1,000 could be spent and 1,000 more were on deposit addresses. `kestrel balance` said the same, and advised a sweep.

**Cause.** The deposits were taken at the last block, and the other parts after the unmined transactions.

**Fix.** A refusal leaves out what unmined sweeps spend. The balance names that part as `deposits.sweeping`.
