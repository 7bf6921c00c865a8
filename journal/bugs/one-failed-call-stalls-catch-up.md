# one-failed-call-stalls-catch-up: one failed call at the provider leaves a node unsynced until the next block

- **State:** fixed
- **Test:** `crates/provider/tests/together/following.rs::a_block_that_the_only_provider_refused_once_is_asked_for_again`
- **Found by:** a model that tested the core

A provider whose call to its full node failed answered `NotHeld`. The node took that as final for the connection, and its rescue skipped any provider that it was connected to.

A provider that has refused a block no longer counts as in use, so the rescue visits it anew, with its usual back-off. That also covers refusals for a crowd or a ration. Repeating the call at the provider would have covered only one cause.

The case that first showed it passes, with its trigger and without.
