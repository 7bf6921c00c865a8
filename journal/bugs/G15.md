# G15: a wallet that is made or restored on the page stays unlocked

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_new_wallet_locks_by_itself_and_another_extension_does_not_unlock_it`
- **Found by:** a model that tested the page

It has the cause of [create-leaves-wallet-unlocked](create-leaves-wallet-unlocked.md). Such a wallet now locks after 15 minutes.
