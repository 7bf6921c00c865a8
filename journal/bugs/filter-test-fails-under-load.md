# filter-test-fails-under-load: the test of a relay's filters fails when the provider is slow

- **State:** fixed
- **Test:** `crates/provider/tests/together/tables.rs::a_wallet_takes_tables_from_a_relay_that_has_them`
- **Found by:** a run of all tests on a loaded machine

The provider was asked for 32 filters, where the test expected 16.

**Cause.** The test was wrong. A wallet that has waited 1.5 s for the swarm's filters asks the provider itself, so a late answer is counted twice. With the provider's first answer held for 2 s, the test failed in 3 of 3 runs.

**Fix.** The test starts a new relay until one has cost exactly 16 filters, as its second half already did for the leaf. With the same delay it passed in 3 of 3 runs. A rescan that was too quick for a late answer gets no second try.

Tables have since replaced filters, and the test starts a new leaf until one has asked the provider nothing.
