# adopted-offer-loses-its-price: an offer's price is null once another copy's opening is mined

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/preview_keys.rs::an_offer_keeps_its_price_when_another_copys_opening_is_mined`
- **Found by:** a model that checked a record of clients' calls

Two copies opened an offer with one key. In the copy whose opening lost, the item had a null `coin` until a book showed the offer or a buyer took it. No figure was wrong.

**Cause.** `link_version` lists the new output without an offer. An opening's outputs do not hold the price, and openings without keys are linked by their outputs alone,
so the other copy may have signed another price. Copying this copy's price could therefore be wrong.

**Fix.** The item keeps its price if the mined opening has the tag of its preview's key, which every copy refuses at another price. Otherwise the price stays null.
The text still comes from a book, since it holds the other copy's signature.
