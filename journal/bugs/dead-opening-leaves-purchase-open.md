# dead-opening-leaves-purchase-open: a purchase stays `reorged` although a fork has replaced its offer's opening

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_purchase_ends_once_a_fork_has_mined_another_opening_of_its_offer`, `crates/wallet/tests/trading/ancestors.rs::a_live_swap_ends_once_a_fork_has_replaced_the_parent_of_its_makers_tokens`
- **Found by:** a model that checked the record of a load

A seller raised the fee of an offer's opening, and a buyer took the offer once that was mined. A fork then mined the opening's first version. The purchase could never be mined,
but it read `reorged`, with the providers' refusal. A live swap did the same if a fork replaced the parent of the other side's coins.

[K16](K16.md)'s query for ancestors covered only deposits. The wallet now also asks for those of any transaction with another party's inputs that providers refuse after a fork, whether or not it was mined.
The query names the parents that the wallet lacks, and the answer says where the provider's walk stopped. So the wallet follows a branch down to the fork, where it used to stop after 16 blocks.

It costs a change to that query and its answer, which no release has.
