# one-dissent-stops-bare-keys: One liar's dissent stops orders with a new bare key

- **State:** open
- **Test:** `tests/open-bugs/one-dissent-stops-bare-keys.py`
- **Found by:** a model that tried to break a fix

No fix has been tried.

- **Promise:** B16; docs/idempotency.md (a key waits until some provider has shown its mempool).
- **Steps:** One of five providers rejects the newest block and shows no mempool. Run `send --key rent`.
- **Got:** "providers have yet to show their mempools" for all 105 s watched, on a synced node with four honest providers.
- **How often:** 2 of 2. The control and 9d3468a4 pay in 5 s.
- **Cause, by reading:** The dissent holds the ledger below the honest providers' tip, so `Survey::shown_at` (`crates/wallet/src/survey.rs`) counts none of their lists, and `conclude_survey` now needs one.
