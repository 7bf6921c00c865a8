# common-false-commitment-holds-search: a false commitment that most providers signed held a search

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/liars.rs::a_false_commitment_that_most_providers_sign_holds_no_search`, `crates/wallet/tests/trading/figures/unhelpful.rs::helpers_that_are_too_busy_to_open_their_own_commitment_are_waited_for`
- **Found by:** a model that had not written the code

Most providers signed one false commitment, and at least one of those answered no wallet. The wallet took the failed openings as a sign of busy helpers, and never turned to whole blocks. No figure was wrong.

Only a helper that has signed that commitment itself now counts as busy, and the wallet asks any other for whole blocks. So a crowd that waits for honest openings still asks honest helpers for none,
which would cost them some 200 times as much for a night. A search of over 1,024 blocks is [another bug](false-commitment-holds-long-search.md).
