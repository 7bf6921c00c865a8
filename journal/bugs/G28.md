# G28: a fault of the page

- **State:** open
- **Test:** none yet
- **Found by:** a model that tested the page

- **Steps:** Preview a list that pays both KST and 0.001 coin
- **Expected:** The payout and the carriers apart
- **Got:** "Coin that carries them −0.0010033", also in receipts (`legs` in `views/states.js`)
