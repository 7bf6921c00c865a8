# G32: the lines of a second fee raise do not add up

- **State:** fixed
- **Test:** `tests/page/figures.js::adds up the fees of a payment that children pay for`
- **Found by:** a model that tested the page

**Cause.** "Fee so far" was the item's own fee, and the total also counted its children. **Fix.** It counts the children too, and a line says what a replacement takes back.
