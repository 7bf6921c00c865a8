# planted-faults-go-stale: three planted faults no longer showed that their checkers can fail

- **State:** fixed
- **Test:** None, since the faults were in the checks. Run `scripts/planted-faults.sh`
- **Found by:** a run of that script

The tests only check that each patch still applies. `4-oldest-snapshot` made every start take the genesis, which broke the lab's own preparation before any checker ran. As `4-older-snapshot` it passes over only the newest of several snapshots.
The fault of `trading-unsaved-cancellation` was caught, but the script did not recognise how `lab faults` reports a breach of trading.

`trading-unsaved-quote` listed the records that could stay unsaved, and a quote has since got one that was not on the list, so it planted no fault. It now names the quote's own record.
The market's real run still missed it, since a crash must come before the maker's next transaction. So the patch names the modelled family, in which 8 of 100 seeds catch it.
