# G13: trying an extension unlocked the wallet, and left its passphrase in the form

- **State:** fixed
- **Test:** `tests/page/secrets.js`, "keeps the lock and no secret after trying an extension, and says that it is needed"
- **Found by:** a model that tested the page

`/v1/wallet/extension` installed the new wallet as a restore does, unlocked until the node stopped. The card stayed on the page with its fields
filled, so one click unlocked the wallet again. Nothing said that the guess was still in force.

The node now leaves the lock as it was. Every form empties its fields for passphrases and words once it has succeeded. The card says when an extension
is in force, and how to go back to none.
