# G27: a fault of the page

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- **Steps:** With one coin, make an offer, place a limit bid before the next block, and raise the offer's fee
- **Expected:** The bid stays, or the preview says that it ends
- **Got:** `stops` is empty, and the bid reads "Cancelled" with no reason
