# empty-items-swell-answers: an answer of empty filters or proofs took some twenty times its size in memory

- **State:** fixed
- **Test:** `crates/messages/src/bounded.rs::an_answer_with_more_empty_items_than_any_query_draws_is_not_decoded`
- **Found by:** a model that [listed the wire's bounds](../wire-audit.md). It was not shown on a real node

By arithmetic, a frame of 4.8 MB decoded to 115 MB of empty filters, or 90 MB of empty proofs, before the wallet counted them.

**Cause.** Those two lists were measured only after decoding.

**Fix.** The decoder refuses a 17th filter, and more proofs than a block has transactions.
