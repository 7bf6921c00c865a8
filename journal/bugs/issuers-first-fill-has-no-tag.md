# issuers-first-fill-has-no-tag: a copy does not know the key of a quote whose only fill spent the genesis transaction

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/claims.rs::the_words_refuse_the_key_of_a_quote_that_sold_from_the_genesis_transaction`, `crates/wallet/tests/trading/preview_keys.rs::a_key_that_names_no_coin_is_carried_out_only_by_its_run`
- **Found by:** a model that fixed the rest of the bug

This is what is left of [issuers-first-key-pays-twice](issuers-first-key-pays-twice.md). If the issuer's part in a fill is only outputs of the genesis transaction, the fill has no tag. Until a later fill, a restored wallet takes the quote's key as new, and posts the quote again.

**Cause.** The maker's tag goes on an input that needs no time lock, and these all need one.

**Why it stayed open.** The tag could take the lock's place, as in other orders. But the usual fill has one such input, and takers would then refuse the issuer's change until it is mined. The issuer could sell only once in its first block.

**Fix.** A restored wallet [refuses every bare key that it does not know](../idempotency-keys.md). Once its owner declares the other copy gone it takes such a key, and the manual says so beside that step. The key of a quote's preview needs no tag, since no other run carries it out.
