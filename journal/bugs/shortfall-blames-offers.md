# shortfall-blames-offers: every shortfall blames offers and swaps

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/telling.rs::a_shortfall_names_only_what_really_holds_funds`
- **Found by:** a model that used the page and the commands as a new trader

The refusal ended in a fixed clause. It now names each part of the balance that the order could not use, with its amount.
