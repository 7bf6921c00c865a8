# page-cannot-cancel-locked-order: the page could not cancel a waiting limit order in a locked wallet

- **State:** fixed
- **Test:** `tests/page/limit-orders.js`, "asks for the passphrase if a free cancellation needs it, and unlocks for that alone"
- **Found by:** a model that tested the commands and the page

The cancellation had no field for the passphrase, and was refused as locked. When the trader unlocked the wallet, the order sold everything first. Release 0.5.0 did not have this.

**Cause.** The page took a fee of zero to mean that nothing is signed. The wallet now signs cancellations for lots that a fork may bring back.

**Fix.** After that refusal the page asks for the passphrase. To cancel a limit order or a part of one, it unlocks as a holder, which sets no order to work.
