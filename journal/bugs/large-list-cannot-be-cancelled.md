# large-list-cannot-be-cancelled: A list of 1,000 payees at rate 40 can't be cancelled

- **State:** open
- **Test:** `tests/open-bugs/large-list-cannot-be-cancelled.py`
- **Found by:** a model that followed up leads

No fix has been tried.

- **Promise:** H12, W28.
- **Steps:** Pay 1,000 payees of base coin at rate 40. Cancel it in the mempool, at the default rate and at 1, 41, 50 and 2,000.
- **Got:** Each gets 400, and all are paid. The default says to "name a lower fee rate, or wait for a block", and a lower rate is told that it needs 41.004. The list's preview gave no warning.
- **How often:** 6 of 6. At rate 20 it is cancelled.
- **Cause:** The cancellation must outbid 1.24 million units with about 111 virtual bytes, and `crates/wallet/src/draft.rs:383` allows 10,000 for each. `cancel.rs:279` never makes it larger, though one more output would fit that fee.
