# G21: a signed order whose reply is lost reads as not placed

- **State:** fixed
- **Test:** `tests/page/watching.js::watches descriptors, and pays with a PSBT that comes back as a binary file`
- **Found by:** a model that tested the page

**Cause.** That dialog placed its order without the record of doubt that the others keep. **Fix.** Both dialogs place orders through one class, `Attempt`.
