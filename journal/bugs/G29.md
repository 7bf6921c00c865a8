# G29: a fault of the page

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- **Steps:** With 1.05 coin, place two limit bids of 4,000 KST at about 0.0002
- **Expected:** A warning, and true amounts
- **Got:** "In the book 4 000 KST" while the book holds 1,254. A paused order also claims its rest
