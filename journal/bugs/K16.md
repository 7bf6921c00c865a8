# K16: a payment or a swap that rests on a removed deposit does not end by itself

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ancestors.rs::a_payment_from_a_deposit_whose_parent_has_lost_ends`, `crates/wallet/tests/trading/ancestors.rs::a_provider_that_invents_or_withholds_ancestors_neither_ends_a_payment_nor_keeps_it_open`, `crates/wallet/tests/trading/ancestors.rs::confirmed_tokens_come_free_of_a_deposit_that_providers_have_dropped`, `crates/provider/tests/together/wallet.rs::a_payment_ends_once_a_fork_has_replaced_the_parent_of_its_deposit`
- **Found by:** a model, in the project's own journal

A fork removed a deposit that the wallet had spent, and mined a rival of the deposit's parent. The wallet did not know that parent, so the deposit and all that rested on it stayed open for good.

Once providers refuse what spends a removed deposit, the wallet asks each of them for the deposit's ancestors in the abandoned blocks. An input names its parent by its hash, so the answer needs no proof,
and one honest provider is enough. The wallet watches the ancestors' inputs as it does those of a swap's parents, and searches again from the fork. A mined rival then ends the items as `conflicted`.

It costs a new query, and that search, during which the base-coin total is at an older block. Providers learn which transaction the deposit is, which the refused payment has told them already.

A deposit that was merely dropped can be mined at any time, so its items rightly stay open. So do those whose ancestor lies over 24 transactions back, or in a block that no provider's full node has.
Such an item says why it is stuck and counts in no balance, and `cancel` frees its other coins.
