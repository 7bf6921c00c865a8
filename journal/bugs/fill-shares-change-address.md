# fill-shares-change-address: a maker's fill shares a change address with an order that is signed meanwhile

- **State:** open
- **Test:** `crates/wallet/tests/trading/quotes.rs::a_fill_shares_no_address_with_a_payment_that_its_maker_signs_meanwhile`
- **Found by:** a model that checked a record of clients' calls; 0.5.0 has it too

A maker paid someone while a taker was checking its share. Both transactions paid the same address, which links them on the chain. It costs only privacy.

**Cause.** A share's outputs use the next key, which is handed out only once a transaction is signed.

**Left to try.** Other orders could pass over the keys of open shares. Handing those out at once would let takers that never sign use keys up. Nothing has been tried.
