# common-false-commitment-holds-search: a false commitment that most providers sign holds a search

- **State:** open
- **Test:** `crates/wallet/tests/trading/figures/unhelpful.rs::a_false_commitment_that_most_providers_sign_holds_no_search`
- **Found by:** a model that had not written the code

Most providers sign one false commitment, and at least one of those answers no wallet. The wallet takes the failed openings as a sign of busy helpers, and never turns to whole blocks. A search of over 16 blocks then gives no
current base-coin total and no CSV, and a restore gives no balance. No figure is wrong.

A limit on the tries would end that, but it would also turn a crowd that is waiting for openings to whole blocks, which cost helpers some 200 times as much for a night.
The wallet could instead ask the helper that has just refused an opening for one block, since a busy one refuses both. That has not been built or measured under a crowd.
