# G10: a new preview kept the fee rate of a row that had gone

- **State:** fixed
- **Test:** `tests/page/consent.js`, "does not carry a row's fee rate over to the next row"
- **Found by:** a model that tested the page

The rate that a row's maker wants was stored as if the trader had typed it. The new preview dropped the row and kept the rate, 20 times the usual, and
no market preview showed a rate.

The row and its rate are now one choice, which a new preview drops whole. Every market preview shows its rate.
