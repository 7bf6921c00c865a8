# G14: the seed's words stayed on the page after a lock or a restart

- **State:** fixed
- **Test:** `tests/page/secrets.js`, "unlocks a new wallet for a time, and drops its words at a lock or a restart"
- **Found by:** a model that tested the page

The page dropped the words only when the trader left the view. Whoever came to the screen later could read them, with no passphrase.

They now go when the wallet locks, when the node restarts, and after 15 minutes, and are hidden while the node does not answer. A lock or a restart
also empties every field for a passphrase or for words. Locking a wallet that is locked already changes nothing that the page can see, so there the 15
minutes apply.
