# restored-reattach-reads-as-offer: a restore read the recovery of an offer's tokens as a new open offer

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/guesses.rs::a_reattached_lot_is_not_restored_as_an_open_offer`
- **Found by:** a model that tested the wallet

Any payment to oneself on the offer chain was taken for an opening, and a recovery pays the lot's old key. Only a transfer opens an offer now. A
wallet that has such an item takes it back when it is opened. The case passes, with and without its trigger.
