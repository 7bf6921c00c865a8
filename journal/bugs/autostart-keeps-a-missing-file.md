# autostart-keeps-a-missing-file: `autostart on` keeps a settings file that is gone

- **State:** open
- **Test:** `tests/open-bugs/autostart-keeps-a-missing-file.py`
- **Found by:** a model that tried to break a fix

The command reports success, and the node fails at login. The fix of [reenabled-autostart-drops-the-proxy](reenabled-autostart-drops-the-proxy.md) keeps the file that a switched-off entry names, without reading it.

No fix has been tried.
