# old-false-ledger-survives-upgrade: a ledger that 5b2e521 built on a false release survives a true one

- **State:** fixed
- **Test:** `tests/snapshot.rs::build_refuses_a_ledger_that_names_no_origin_unless_there_has_been_no_release`
- **Found by:** a model that tested the core

Providers now [sign a release before it ships](../signed-releases.md), and the tests above check that. The rest of this page describes the design before it.

A node and a provider of 5b2e521 ran on a false release, and upgraded with a true one that they were far past. Both confirmed 0 KST for 777.

Tables of that release don't keep each block's ledger hash, and "can't tell" counted as "agrees". Such a ledger now gives way to the pinned release, if the folder holds another.
That costs those nodes one replay from the new release, even if their ledger was right.
