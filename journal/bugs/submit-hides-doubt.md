# submit-hides-doubt: `psbt submit` read as a plain failure when its reply was lost

- **State:** fixed
- **Test:** `tests/market/slips.rs::an_order_whose_reply_is_lost_is_not_called_refused`
- **Found by:** a model that tested the commands and the page

The payment had been sent, so ordering anew would have paid twice.

**Cause.** Only the commands that preview an order told a lost reply from a refusal.

**Fix.** This one shares that step, and says to submit the same PSBTs again.
