# start-config-is-lost-at-login: start-config-is-lost-at-login

- **State:** open
- **Test:** `tests/open-bugs/start-config-is-lost-at-login.py`
- **Found by:** a model that tried to break a fix

No fix has been tried.

- **Promise:** U7, U5.
- **Steps:** `kestrel start --config tor.toml` (with a proxy), `autostart on`, stop, run the login entry.
- **Got:** the node syncs directly, with no warning (2 of 2; control passes).
- **Cause:** src/autostart.rs reads only the environment, and nothing records the new flag.

