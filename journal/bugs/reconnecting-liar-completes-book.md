# reconnecting-liar-completes-book: one lying peer makes a book seem complete by connecting again

- **State:** fixed
- **Test:** `crates/market/tests/market/best.rs::a_liar_that_connects_again_and_again_counts_once`
- **Found by:** a model that tested the market, by reading the code

A node counted each connection that had shown it the book, also after that connection had ended. So while the honest peers were slow, one liar with an empty book filled the quorum by itself.
The book then read `complete`, and an order waited for no better row. This was shown in a test of the book alone, and not on real nodes.

The word of a peer that leaves now lapses, unless the whole book is known by then. A node that loses a peer during its first fetch may so need one more comparison.
