# offer-sells-after-its-end: an offer sold for about 7 blocks after its end, although its seller was online

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/expiry.rs::a_locked_seller_ends_its_offer_on_time` and `tests/market/absence.rs::a_running_seller_ends_its_offer_before_any_provider_can`
- **Found by:** a model that traded

**Cause.** The only cancellation was the ending, whose lock time full nodes compare with the median time of 11 blocks.

**Fix.** The wallet also signs that ending without its lock time, and gives it to nobody. A running node sends it at the end. It pays what the owner agreed to for the ending, and needs no passphrase.
The node first asks providers whether the offer is taken, since the whole reserve would outbid a purchase that came in time. It goes by their clock if its own has jumped ahead.

**What remains.** A watch-only wallet has only the ending. A fourth PSBT would change what signers are given for every such offer.
