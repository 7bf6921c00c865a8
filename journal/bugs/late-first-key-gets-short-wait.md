# late-first-key-gets-short-wait: a restored wallet's first key got only the rest of a preview's wait

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/standby.rs::a_copys_first_key_has_its_whole_wait_though_it_comes_near_the_end_of_a_previews`
- **Found by:** a model that tested the fix for [first-round-keeps-old-lists](first-round-keeps-old-lists.md)

One provider hung, and another lacked the rent. The first key came 41 s after a preview, and the third provider took 8 s. The wallet paid the rent again after 5 s.

**Cause.** A round under way kept its deadline, whichever key came.

**Fix.** The first key of a run starts the wait again.
