# old-false-ledger-survives-upgrade: a ledger that 5b2e521 built on a false release survives a true one

- **State:** fixed
- **Test:** `crates/store/tests/store/false_release.rs::a_ledger_with_no_trail_that_stood_on_another_release_gives_way_to_the_pinned_one`
- **Found by:** a model that tested the core

A node and a provider of 5b2e521 ran on a false release, and upgraded with a true one that they were far past. Both confirmed 0 KST for 777.

Tables of that release don't keep each block's ledger hash, and "can't tell" counted as "agrees". Such a ledger now gives way to the pinned release, if the folder holds another.
That costs those nodes one replay from the new release, even if their ledger was right.
