# second-move-is-not-learnt: a provider's second move within a minute is learnt only after ten

- **State:** fixed
- **Test:** `crates/node/src/services/roster/book.rs::a_provider_moves_only_itself_only_forward_and_not_too_often`
- **Found by:** a model that followed up earlier leads

A node dropped a notice that came within a minute of the last, and met it again only at the next comparison.

It now keeps each provider's newest early notice, and takes it when the minute is over.

The case that first showed it passes, with its trigger and without.
