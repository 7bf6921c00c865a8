# unanswered-survey-never-ends: a bare key got `rescanning` if no provider listed its mempool

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](../no-bare-keys.md)
- **Found by:** that test

The only provider ignored the question about its mempool. A new bare key was refused after 20 s, where it should have gone on after 5 s.

**Cause.** The survey's timer runs only once some provider has been heard since the question. Nothing asked one to speak, and a heartbeat does not wake the search.

**Fix.** After one second, the node asks a provider to sign, and then wakes the search.
