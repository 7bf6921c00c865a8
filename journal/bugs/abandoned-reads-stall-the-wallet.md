# abandoned-reads-stall-the-wallet: abandoned calls stall the wallet

- **State:** fixed
- **Test:** `tests/market/revoking.rs::callers_that_hang_up_leave_little_work_behind`
- **Found by:** a tester of 0.7.0

After a dashboard had polled with a short time-out for 30 s, the owner's payment waited 75 to 94 s.

**Cause.** The wallet's queue had no bound, and kept the work of callers that had gone.

**Fixed.** A token has a few places in that queue. A call waits for one in its own request, so a hang-up ends the wait. See [the design](../authority.md).
