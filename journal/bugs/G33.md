# G33: a fault of the page

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- **Steps:** Restore from the words, and import the labels
- **Expected:** Each payment's payee
- **Got:** No payment has one, and the manual's table of what a restore lacks omits that
