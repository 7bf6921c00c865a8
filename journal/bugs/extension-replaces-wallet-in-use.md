# extension-replaces-wallet-in-use: `wallet extension` replaces a wallet whose search has yet to find its coin

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::a_wallet_is_not_replaced_before_its_search_has_shown_it_to_be_empty`
- **Found by:** a model that tested the operators' tools

No items so far passed for no history. It is now refused with `rescanning` until the search has ended.

The case that first showed it passes, with its trigger and without.
