# G24: a fault of the page

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- **Steps:** Place a limit sale of 88 KST with an end, and let it run out
- **Expected:** At most the previewed 0.00008616 in fees
- **Got:** 0.00009856. The four endings are in neither figure, and the note gives one lot's reserve (`rest_cost` in the wallet)

A preview's `max_fee` now includes the endings, and its warning gives all the reserves. That has not been checked on the page.
