# failed-pin-replaces-snapshot: failed-pin-replaces-snapshot

- **State:** open
- **Test:** `tests/open-bugs/failed-pin-replaces-snapshot.py`
- **Found by:** a model that tried to break a fix

No fix has been tried.

- **Promise:** the fix of refused-build-replaces-snapshot.
- **Steps:** `snapshot build --out SIGNED --pin-in FILE`, with FILE on a full disk.
- **Got:** exit 1, but the signed snapshot is replaced and no longer matches the pin (2 of 2; control passes).
- **Cause:** src/snapshot/build.rs: `draft.publish` precedes `network.write`.

