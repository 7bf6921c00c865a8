# unanswered-survey-never-ends: a bare key got `rescanning` if no provider listed its mempool

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_previews_key_holds_across_running_copies_that_are_shown_no_mempool`
- **Found by:** that test

The only provider ignored the question about its mempool. A new bare key was refused after 20 s, where it should have gone on after 5 s.

**Cause.** The survey's timer runs only once some provider has been heard since the question. Nothing asked one to speak, and a heartbeat does not wake the search.

**Fix.** After one second, the node asks a provider to sign, and then wakes the search.
