# link-stands-beside-corrected-amount: the page shows a link for the old amount beside a corrected one

- **State:** fixed
- **Test:** `tests/page/second-looks.js`, "shows no link for an amount that was corrected while the node made it"
- **Found by:** a model that tested the clients

A shop typed 40, pressed Enter, and corrected it to 400 while the node stood still. The link and its QR code asked for 40.

**Cause.** A change of the form removed a link that was shown, but not one that was still being made.

**Fix.** The page drops such a link. That may leave one address unused.
