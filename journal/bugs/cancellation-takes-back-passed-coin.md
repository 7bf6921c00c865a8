# cancellation-takes-back-passed-coin: a cancellation evicted a later item that had taken over one of its coins

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/refused_swaps.rs::a_cancellation_does_not_take_back_a_coin_that_has_passed_to_a_later_item`
- **Found by:** a model that ran the wallet's random tests on fresh seeds

A cancellation spent every sound input of its item. If a later transaction had taken one, as it may from a refused swap, the cancellation evicted that too. The preview named it,
but nothing needed it stopped. Such an input is now taken only if the item has no other.
