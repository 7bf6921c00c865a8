# cancels-key-stops-another-item: a cancellation's key stopped another payment in a copy

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::the_key_of_an_amendment_leaves_another_payment_that_has_its_id_and_coin_in_a_copy`
- **Found by:** a model that tested restored and copied wallets

Two copies each made a payment, which got the same id and the same coin. The key for cancelling one cancelled the other.

**Cause.** An amendment's key was bound only to the id and the item's first coin.

**Fix.** The key also has a hash of the item's first output and its token amounts.
