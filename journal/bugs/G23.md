# G23: a wrong passphrase reprices and resumes a quote

- **State:** fixed
- **Test:** `tests/page/paused-quotes.js::changes no quote for a wrong passphrase`
- **Found by:** a model that tested the page

**Cause.** The change was sent before the unlocking, so that the old price would not be listed. **Fix.** The page first unlocks as a holder, which lists nothing, then sends the change, and only then unlocks as the owner.
