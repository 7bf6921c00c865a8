# retracted-rejection-hides-later-ones: a provider that had taken back one rejection signed no further ones

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/false_dissents.rs::a_rejection_that_the_full_node_has_taken_back_hides_no_later_one`
- **Found by:** a model that tested the core

A full node rejected a block and later took it, as after an upgrade. Until it restarted, its provider met each later invalid block with a `lacking` dissent after 10 s. A node that started beside it alone stayed unsynced.

**Cause.** The provider picked the lowest rejected block of a branch, and only then dropped it for being on its own chain.

**Fix.** It drops those blocks first.
