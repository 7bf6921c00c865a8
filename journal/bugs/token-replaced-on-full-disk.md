# token-replaced-on-full-disk: on a full disk, replacing an exposed API token locks commands out

- **State:** open
- **Test:** `tests/open-bugs/token-replaced-on-full-disk.py`, which is run by hand, since it mounts a disk
- **Found by:** a model that tried to break a fix

A start [removes a token that everyone could read](copied-secrets-stay-open.md). If that frees no room, as beside a hard-linked copy, no new one can be written. Commands then fail until there is room.

Keeping the old token would leave the wallet open to whoever has read it. No other fix has been tried.
