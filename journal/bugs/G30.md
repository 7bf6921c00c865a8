# G30: a fault of the page

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- **Steps:** Restart with a bid and an ask, of which the bid now crosses. Press "Resume quotes"
- **Expected:** The ask resumes
- **Got:** Both stay paused, with advice to use a flag that the page lacks
