# catch-up-fee-freezes-coin: a fee that made up for a large parent passed `maxfeerate`, and locked all coin

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/fees.rs::no_payment_is_signed_whose_fee_for_its_parents_is_more_than_full_nodes_take`
- **Found by:** models that tested the wallet and the connectors

Nothing capped what a transaction paid for its parents, and a cancellation outbid even a version that no full node held.

Funding now refuses a fee of over 10,000 a virtual byte, and says what to do. A version above that is never outbid. Any other refused one is outbid only if the wallet can.

The case passes, with and without its trigger. A wallet that 7457b59 had frozen this way came free with one `cancel` after the upgrade, for 226 units.
