# G26: "Resume quotes" lists nothing in a locked wallet

- **State:** fixed
- **Test:** `tests/page/paused-quotes.js::unlocks for as long as the quotes that it resumes last`
- **Found by:** a model that tested the page

**Cause.** The button cleared only the pause of the restart. **Fix.** It asks for the passphrase, and unlocks until the last quote ends. The banner also shows when the lock pauses quotes.
