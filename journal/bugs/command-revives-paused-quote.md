# command-revives-paused-quote: a payment from a locked wallet lets others trade with its paused quotes

- **State:** fixed
- **Test:** `tests/market/trading.rs::a_commands_unlocking_revives_no_quote`
- **Found by:** a model that tested the clients

A trader locked the wallet, which paused a quote, and later ran `kestrel send`. The command's unlocking listed the quote again, and a bot bought at its stale price. No preview had said so.

The maker went by the last of all unlockings. It now goes by the owner's alone, so a holder's unlocking lists no quote, gives no share and splits no stock.

The cost is that a program which keeps quotes must unlock without a `holder`. No release has that field.
