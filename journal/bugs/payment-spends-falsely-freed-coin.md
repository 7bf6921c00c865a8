# payment-spends-falsely-freed-coin: a payment chose coins that only a false refusal of a swap had freed

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/refused_swaps.rs::a_payment_spends_last_what_only_a_refusal_has_freed`
- **Found by:** a model that read the code

A refused swap holds no coins back, and providers may lie. A payment from those coins loses to the swap, and reads `conflicted`. Payments now take such coins only when the others are not enough.
