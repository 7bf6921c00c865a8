# list-past-largest-supply-panics: With a supply of 2^64 - 1, a list whose sum passes that panics and gets no answer

- **State:** open
- **Test:** `tests/open-bugs/list-past-largest-supply-panics.py`
- **Found by:** a model that tested the operators' tools

No fix has been tried.

- **Promise:** A6.
- **Steps:** Issue 2^64 - 1 tokens. In the issuer's wallet, preview or place `send-many` for nine payees of 2^61.
- **Got:** The connection closes with no reply: "attempt to subtract with overflow" at draft.rs:242. The node goes on and nothing is spent. Lists of two or three such payees get `unsafe`, and not `insufficient_tokens`.
- **How often:** 3 of 3 runs. Seven payees preview well.
- **Cause:** crates/wallet/src/batch.rs, `plan_batch`, sums with `saturating_add`, so a wallet with u64::MAX seems to cover the list.
