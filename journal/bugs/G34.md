# G34: texts of the page that are untrue or of no use

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- A receipt keeps "Left out: listing the rest" once that is listed, "the maker did not answer" beside a final swap, and "Fee raised" after the first version is mined.
- A limit order that was paused for 20 s is refused as crossing, where it should buy. One that never reached the node says "0 KST for 0 coin at once".
- Repricing a filled quote says "give `tokens`". An offer that ran out reads only "Cancelled". A watch-only cancellation has the title "Order placed".
- A shop can make a link for an amount that Send refuses as too small. A link with no amount gives `"" is not an amount`. A list with a column of names, or a title with digits, is told that an address is mistyped.
- The signer's `PAYS` line for a purchase includes the seller's reserve.
