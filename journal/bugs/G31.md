# G31: a fault of the page

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- **Steps:** Limit-buy 290 KST at 0.000218 beside a whole lot of 300 at 0.0002
- **Expected:** The warning that a quote gets
- **Got:** None
