# full-disk-upgrade-spins: on a nearly full disk, a wallet of 5b2e521 derives its far keys for every call

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/upgrading.rs::an_upgrade_that_was_not_saved_hands_its_keys_to_the_next_try`
- **Found by:** a model that tested the operator's tools

A wallet of release 5b2e521 was upgraded with 500 KB free. The idle node kept a core busy, and each backup took 7 to 17 s of it. On a loaded machine that came near the commands' time limit. No answer was wrong.

**Cause.** The upgrade derives 50,000 keys, which take 1.7 MB to save. A wallet whose save fails is dropped, so each use opened the file and derived them again.

**Fix.** The wallet's file keeps those public keys in memory until a save succeeds, and the next opening takes them over. The test shows the taking over. That the node does it was seen only by its CPU time, which no test measures.
