# planted-faults-go-stale: two planted faults no longer showed that their checkers can fail

- **State:** fixed
- **Test:** None, since the faults were in the checks. Run `scripts/planted-faults.sh`
- **Found by:** a run of that script

The tests only check that each patch still applies. `4-oldest-snapshot` made every start take the genesis, which broke the lab's own preparation before any checker ran. As `4-older-snapshot` it passes over only the newest of several snapshots.
The fault of `trading-unsaved-cancellation` was caught, but the script did not recognise how `lab faults` reports a breach of trading.

`trading-unsaved-quote` was missed too, in one run on a loaded machine. That is a [lead](../leads.md).
