# most-providers-reported-stuck: reports can leave totals to a minority of the roster

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_report_that_calls_half_of_the_roster_stuck_counts_for_nothing`
- **Found by:** a model that attacked changes which it had not written

Providers that replay or lack one block are near the tip, so they counted as the majority that agrees, although the same reports set them aside. With 13 such providers, a total went by the fourteenth at once.

**Fix.** A report counts only if it finds most of the roster sound.
