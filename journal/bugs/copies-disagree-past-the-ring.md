# copies-disagree-past-the-ring: a wallet and its restore confirm different totals at one block

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reach.rs::what_is_paid_out_of_reach_counts_in_no_copy_until_one_has_moved_it_in`
- **Found by:** a model that tested the release as a user

A payment went to index 500 of an exported descriptor, which stated no range. The wallet confirmed 10 KST, and its restore, which knew far keys, 1,244.
Which outputs count now [depends only on the words and the chain](../counted-keys.md), and the export gives its range.
