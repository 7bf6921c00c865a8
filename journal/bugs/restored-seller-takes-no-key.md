# restored-seller-takes-no-key: a wallet that is restored while half of the providers are down takes no new key

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/repeats.rs::a_copy_whose_only_provider_hides_something_takes_a_new_key_in_the_end`, `crates/wallet/tests/trading/repeats.rs::a_sale_to_a_quote_is_no_sign_of_a_gap`
- **Found by:** a model that tested the fixes

A trader who had sold to a quote restored the words while one of two providers was down. Every order with a key got `rescanning`, for as long as that lasted.

| Cause | Fix |
|---|---|
| The [survey](put-back-folder-forgets-an-unmined-order.md) did not end while the wallet suspected providers of hiding something | Only pruned blocks hold it. Hiding has the same 45 s as ever |
| The sale raised that suspicion. Its remainder is unknown until most providers have been searched, so its tokens did not add up | The check adds up only the inputs and the amounts that are spelt out |

The issuer's wallet showed that suspicion for [another cause](restored-issuer-suspects-a-gap.md).
