# book-checks-hold-up-searches: beside slow full nodes, a busy market stops base-coin totals

- **State:** fixed
- **Test:** `crates/provider/tests/together/tables.rs::a_backlog_of_checks_for_books_holds_up_no_search`
- **Found by:** a model that played `home-fleet-outage` with 80 real nodes on a saturated machine

Base-coin totals stood still for up to 298 s, and the slowest moved again only a minute after the trading had ended. Most purchases of offers failed because no provider said whether their coins were unspent. No answer was wrong.

**Cause.** A provider had one queue, and two turns at its full node, for both wallets' searches and traders' checks of their books. A proof of a payment could wait behind 1,023 checks, long past the call's 20 s.
The test shows that. **It is only inferred that the run stalled for this cause,** and the run has not been repeated with the fix.

**Fix.** The checks have their own queue and turns.

**Cost.** A full node gets up to two more calls at once.
