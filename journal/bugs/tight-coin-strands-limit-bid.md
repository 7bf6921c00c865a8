# tight-coin-strands-limit-bid: a limit purchase for nearly all of a wallet's coin never listed its rest

- **State:** fixed
- **Test:** `crates/market/tests/market/trading/limit_orders/resting.rs::a_purchase_for_nearly_all_of_the_coin_bids_for_what_it_can_still_pay`
- **Found by:** a model that checked a record of clients' calls

The preview bought 50 KST and bid for 50. The order bought 50, and then lacked 0.0001 coin for the bid, and listed nothing.

**Cause.** The rest was posted as a new quote, which needs the funds for all of its amount. The swaps' fees and carriers had used some.

**Fix.** The rest of an order that has traded is posted whole, and listed for what the wallet can pay, as any quote is. The preview says so if that is less than all.
