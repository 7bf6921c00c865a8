# stale-catch-up-after-reload: the status showed a catch-up that had long ended

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/fetching.rs::a_reload_ends_the_catch_up_that_was_under_way`
- **Found by:** a model that tested the core

A node fetched a new release, synced at block 935, and lost its provider. It printed "catching up: block 448 of 934".

**Cause.** The progress was that of the replay before the release came. The reload made a new machine, which had no catch-up to end.

**Fix.** A new machine starts with no progress shown.
