# vouched-providers-ignore-a-later-archive: providers that once agreed on a false release never compare again

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/digests.rs::a_provider_that_all_have_vouched_for_still_heeds_a_later_archive`
- **Found by:** a model that reviewed the fix of outvoted-provider-misses-false-release

Three honest providers started from a release with 999 KST for 777, and vouched for each other. One then became an archive and had 777. The other two went on with 999, also after a restart, and a new node confirmed that.

**Cause.** A provider stopped asking for good once the whole roster had agreed, though those votes could all come from the same release.

**Fix.** A provider asks at each start and every 10 minutes, until a replay of its own has rebuilt the release. It is not held back at a start if the roster has vouched for it before.

**The cost.** Each of those rounds is a pass over its ledger. If it can't rebuild the release, or its ledger is not known to match that, one liar can make it replay the history after each start.
