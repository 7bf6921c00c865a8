# dead-opening-leaves-purchase-open: a purchase stays `reorged` although a fork has replaced its offer's opening

- **State:** open
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_purchase_ends_once_a_fork_has_mined_another_opening_of_its_offer`
- **Found by:** a model that checked the record of a load

A seller raised the fee of an offer's opening, and a buyer took the offer once that was mined. A fork then mined the opening's first version. The purchase can never be mined,
but it reads `reorged`, with the providers' refusal. It holds no coin, and `cancel` ends it for a fee. Release 7457b59 does the same.

The likely cause is that the buyer does not watch the inputs of an opening that was already mined, and [K16](K16.md)'s query for ancestors covers only deposits. No fix has been tried.
