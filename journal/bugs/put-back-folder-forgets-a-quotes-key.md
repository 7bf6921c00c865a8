# put-back-folder-forgets-a-quotes-key: an older data folder posts a keyed quote again that has been filled

- **State:** open
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_key_holds_once_its_quote_has_a_fill`
- **Found by:** a model that fixed the wallet

A live quote is no transaction, and its fills don't have its key's [tag](put-back-folder-forgets-a-key.md). An older copy of the wallet therefore takes the repeat for a new quote, and can sell the amount twice.

The maker's share could name the tag for one of its inputs. That has not been tried.
