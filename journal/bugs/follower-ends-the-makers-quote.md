# follower-ends-the-makers-quote: a backup that is restored on a second node ends the running maker's quote

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_backup_that_is_restored_elsewhere_leaves_the_makers_quote_alone`
- **Found by:** a model that tested the market

The restore ended its copy of the quote, and the second node published an empty sheet on the maker's output. The quote left the book with no reason shown. Since the fix of
[put-back-folder-forgets-a-withdrawal](put-back-folder-forgets-a-withdrawal.md), the maker's next start also took that sheet's revision for its own future, and cancelled the quote.

A restored wallet now forgets the listing along with the quotes, and so publishes nothing until its owner quotes. If the first node is gone, its sheet stays until it expires,
as after a restore from the words. Nobody can trade with it.
