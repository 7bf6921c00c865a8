# vouched-providers-ignore-a-later-archive: providers that once agreed on a false release never compare again

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`
- **Found by:** a model that reviewed the fix of outvoted-provider-misses-false-release

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

Three honest providers started from a release with 999 KST for 777, and vouched for each other. One then became an archive and had 777. The other two went on with 999, also after a restart, and a new node confirmed that.

**Cause.** A provider stopped asking for good once the whole roster had agreed, though those votes could all come from the same release.

**Fix.** A provider asks at each start and every 10 minutes, until a replay of its own has rebuilt the release. It is not held back at a start if the roster has vouched for it before.

**The cost.** Each of those rounds is a pass over its ledger. If it can't rebuild the release, or its ledger is not known to match that, one liar can make it replay the history after each start.
