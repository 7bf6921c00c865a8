# N10: tokens were called a receipt before the search had shown who paid for them

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::tokens_are_not_called_a_receipt_before_the_search_has_shown_who_paid`
- **Found by:** a model that read the project's journal and docs

A replayed token payment to a receiving address was presumed to be a receipt. It is a purchase if other software paid with a deposit that this copy
has yet to find.

The presumption is gone. Such an item has its token amount at once, and the kind `unknown` until its block is searched. Calls for the history wait for
that, but an event can come sooner.
