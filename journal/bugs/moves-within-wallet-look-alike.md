# moves-within-wallet-look-alike: splits, merges and children that raise a fee all read as sends

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/telling.rs::splits_merges_and_children_say_what_they_are_for`
- **Found by:** a model that used the page and the commands as a new trader

**Fix.** The wallet saves each one's `purpose`, and the item that a child pays for. Their shapes can't tell that, since a child that adds a coin looks like a merge. New values of `kind` would have broken programs that know its list.
