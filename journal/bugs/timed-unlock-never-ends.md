# timed-unlock-never-ends: a timed unlocking may never end

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::nothing_is_signed_once_an_unlocking_has_run_out_although_no_timer_has_fired`
- **Found by:** a model that tested the API

The timer's job could run before the job that unlocked. The end of each unlocking is now kept with it, and checked before any use of the keys.

The case that first showed it passes, with its trigger and without.
