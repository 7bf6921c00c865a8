# list-past-largest-supply-panics: With a supply of 2^64 - 1, a list whose sum passes that panics and gets no answer

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/batches.rs::a_list_whose_sum_passes_the_largest_supply_is_refused`
- **Found by:** a model that tested the operators' tools

The issuer of 2^64 - 1 tokens previewed a list of nine payees of 2^61. The call panicked, and the connection closed with no reply.

**Cause.** The list's sum saturated, so a wallet with the whole supply seemed to cover it.

**Fix.** Reading a list refuses a sum that no supply can have, with `bad_amount`. Every later sum is then in range.
