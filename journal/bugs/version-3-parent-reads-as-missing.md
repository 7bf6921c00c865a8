# version-3-parent-reads-as-missing: a removed deposit of version 3 was taken for gone while mempools held it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_refusal_that_shows_a_removed_deposit_to_be_in_the_mempool_does_not_make_it_missing`, `crates/wallet/tests/trading/ancestors.rs::no_swap_is_signed_on_an_unconfirmed_parent_of_version_3`
- **Found by:** a model that read the code beside Bitcoin Core's

Bitcoin Core refuses a child of version 2 while its parent of version 3 is unconfirmed (BIP431). The other side of a swap could also bring such a parent, so that no mempool took the swap.

**Cause.** Nearly any refusal of a child counted as the loss of its parent.

**Fix.** A refusal has a cause. One that a full node gives only after it has found every input, as for a fee, a long chain or this rule, casts no doubt on a parent. No swap is signed on a shown parent of version 3.
The tests supply the error's text; no full node with this rule was run.
