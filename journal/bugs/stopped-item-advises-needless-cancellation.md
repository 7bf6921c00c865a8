# stopped-item-advises-needless-cancellation: after a fork, a stopped item asks for a cancellation that is already on its way

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/cancelling.rs::a_stopped_item_advises_no_cancellation_while_that_of_its_parent_is_on_its_way_back`, `crates/wallet/tests/trading/random.rs::a_revived_swap_says_so_if_providers_refuse_the_order_that_has_taken_its_coin`
- **Found by:** a model that checked the record of a load

A fork removed the cancellation of a payment, which had also stopped a later item. That item said that only a cancellation keeps others from completing it, although the first one was back in the mempool.
The advice is now left out while a later transaction of the wallet's races every version of the item, and providers do not refuse it.
The first fix lacked that last condition, so a revived swap could say nothing. The random tests found that on fresh seeds.
