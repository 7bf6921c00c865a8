# woken-node-calls-old-book-complete: after a short sleep, a sale goes to a worse bid and says nothing

- **State:** fixed
- **Test:** `tests/market/trading.rs::after_a_short_sleep_no_book_is_complete_that_lacks_a_newer_bid`
- **Found by:** a model that tested the clients

A node slept for 5 to 50 s, and a better bid came meanwhile. Once synced it called its old book `complete`, and a sale got half the best price or `no_match`.

The book forgot what its peers had shown it only if it had lost them all, or over 16 blocks. A short sleep does neither. It now does so at every wake, so a look asks for the best rows again and an order waits for them.

The cost is one comparison with three peers after each wake, on a node that follows the book.
