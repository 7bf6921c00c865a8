# reserve-cancel-refuses-its-own-preview: the commands can't cancel an unmined offer from its reserve

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reserves.rs::a_cancellation_from_the_reserve_is_placed_on_the_terms_of_its_preview`
- **Found by:** a model that wrote none of the code

Fees outgrow an offer's reserve before its opening is mined, and the wallet has next to no other coin. The preview pays just the reserve. The order, which names the preview's fee rate, is refused.

**Cause.** Every other fee rate counts a transaction together with its unmined ancestors. This preview gave the rate of the cancellation alone, so the order also paid to lift the opening to that rate.
The tests placed such orders with no rate, which no command does.

**Fix.** The preview gives the rate with the ancestors, and the reserve alone serves any order that names no higher one.
