# locked-quote-cannot-be-repriced: a stale price is listed again before its owner can change it

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/restarts.rs::a_locked_wallet_takes_only_a_change_that_gives_takers_less`
- **Found by:** a model that tested the market

A change needed an unlocked wallet, and unlocking listed the old price. A locked wallet now takes a change that gives takers nothing new, and the page tries that before it unlocks.
Any other change still needs the passphrase, or whoever has the API's token could set a price that the next unlocking would trade at.
