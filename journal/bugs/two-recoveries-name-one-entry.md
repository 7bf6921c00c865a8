# two-recoveries-name-one-entry: Two `reattach` orders that go to the signer together recover one entry, and both read final

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/watching.rs::recoveries_that_wait_for_the_signer_never_name_one_entry_twice`
- **Found by:** a model that tested the operators' tools

**Cause.** A recovery passed over only the entries of sent recoveries, and a signed one was not checked against them.

**Fix.** An entry whose recovery awaits its signer goes last. A waiting recovery is stale once another has taken its entry.
