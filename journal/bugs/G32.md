# G32: a fault of the page

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- **Steps:** Raise a payment's fee by a child twice
- **Expected:** Lines that add up
- **Got:** "Fee so far" leaves out the first child
