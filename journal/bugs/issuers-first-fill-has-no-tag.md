# issuers-first-fill-has-no-tag: a copy does not know the key of a quote whose only fill spent the genesis transaction

- **State:** open
- **Test:** `crates/wallet/tests/trading/claims.rs::the_words_know_the_key_of_a_quote_that_sold_from_the_genesis_transaction`
- **Found by:** a model that fixed the rest of the bug

This is what is left of [issuers-first-key-pays-twice](issuers-first-key-pays-twice.md). If the issuer's part in a fill is only outputs of the genesis transaction, the fill has no tag. Until a later fill, a restored wallet takes the quote's key as new, and posts the quote again.

**Cause.** The maker's tag goes on an input that needs no time lock, and these all need one.

**Why it is open.** The tag could take the lock's place, as in other orders. But the usual fill has one such input, and takers would then refuse the issuer's change until it is mined. The issuer could sell only once in its first block.
