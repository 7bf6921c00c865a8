# page-payment-replaces-lost-order: the page's first payment in a restored wallet replaced an unmined one

- **State:** fixed
- **Test:** `crates/provider/tests/together/keys.rs::an_order_with_a_key_of_its_own_run_spares_the_coin_of_another_copys_order`
- **Found by:** a model that tested the fixes for keys

The first form of [another fix](page-cannot-order-in-an-unchecked-copy.md) let the page's keys skip the survey of providers' mempools. But the survey also tells which coins other copies' orders spend, so the page's payment took the same coin.

Such a key now starts the survey and waits for it like any other. Only the refusal is waived.
