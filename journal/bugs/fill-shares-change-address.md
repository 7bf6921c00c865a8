# fill-shares-change-address: a maker's fill shares a change address with an order that is signed meanwhile

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/quotes.rs::a_fill_shares_no_address_with_a_payment_that_its_maker_signs_meanwhile`
- **Found by:** a model that checked a record of clients' calls; 0.5.0 has it too

A maker paid someone while a taker was checking its share. Both transactions paid the same address, which links them on the chain. It costs only privacy.

**Cause.** A share's outputs use the next key, which is handed out only once a transaction is signed.

**Fix.** The keys of all open shares are [lent](../key-ring.md#change-keys), and every new transaction passes over them. They count towards the 20 unpaid keys of [split-repeats-change-address](split-repeats-change-address.md).
