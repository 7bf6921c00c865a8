# replacement-errors-hint-at-missing-input: two refusals of a replacement were taken for missing inputs

- **State:** fixed
- **Test:** `crates/messages/src/verdict.rs::a_refused_replacement_shows_a_conflict`
- **Found by:** a model that read the code against other systems' sources

Full nodes say `replacement-adds-unconfirmed` and `too many potential replacements` only once they have found every input and a rival. Neither was listed, so the wallet could doubt a parent that the mempool held. Both now count as conflicts.
