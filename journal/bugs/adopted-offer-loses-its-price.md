# adopted-offer-loses-its-price: an offer's price is null once another copy's opening is mined

- **State:** open
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::an_offer_keeps_its_price_when_another_copys_opening_is_mined`
- **Found by:** a model that checked a record of clients' calls

Two copies open an offer with one key. In the copy whose opening loses, the item has a null `coin` and no text until a book shows the offer or a buyer takes it. No figure is wrong.

**Cause.** `link_version` lists the new output without an offer. An opening's outputs do not hold the price, and openings without keys are linked by their outputs alone,
so the other copy may have signed another price. Copying this copy's price could therefore be wrong. A fix must first show that both openings are of one request.
