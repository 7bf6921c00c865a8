# joint-restart-empties-book: A restart of all providers together drops absent sellers' offers

- **State:** fixed
- **Test:** `tests/market/absence.rs::offers_are_still_listed_after_all_who_carry_the_book_have_restarted`
- **Found by:** a model that read public reports

A seller listed an offer and left. The provider and the only other node restarted together, as a new wire version demands, and the book stayed empty.

**Cause.** The book was only in memory.

**Fix.** Each second, a provider saves the changes among the offers that it lists or expects. After a start it lists them again, through the same checks as any listing. An offer that has left the book gets a record too, so that no later fork lists what its seller was told had ended.

**Cost.** The `offers-*` files take up to 10 MB. A provider of 0.5.0 has saved no offers, so the upgrade from it still empties the book until sellers return.
