# G34: texts of the page that are untrue or of no use

- **State:** fixed
- **Test:** `tests/page/wording.js::says so if a payment is mined without its higher fee`
- **Found by:** a model that tested the page

The other tests are in that file too, unless the table names one.

| It showed as | Cause | Fix |
|---|---|---|
| "Left out: listing the rest" once that was listed, "the maker did not answer" beside a final swap, and "Fee raised" after the first version was mined | The receipts kept the node's first reply | `receipts.js` reads each from the order's items as they stand ([the design](../page.md#one-place-for-receipts)) |
| A limit order that was paused for 20 s was refused as crossing | Its time ran out during the pause, so it passed over the rows that its rest then crossed | If it has signed nothing, it begins anew, once. The test is `an_order_that_a_pause_has_cost_its_time_still_trades` |
| "0 KST for 0 coin at once" | The summary had only what trades at once | It gives the amount and the limit |
| "give `tokens`" | The refusal named a field of the API | It asks for a new amount |
| An offer that ran out read "Cancelled" | The item did not say which transaction had ended it | Items have `ran_out`. [G24](G24.md)'s test shows it |
| A watch-only cancellation had the title "Order placed" | The Wallet view made a receipt of its own | An unsigned order has its `action`, and gets that action's receipt |
| A link asked for less than Send would pay | Links had a check of their own | They use the payment's check, and the page tries it before it uses up an address |
| `"" is not an amount` | The page read the empty field | It says that the link names no amount |
| A list with a column of names or a title was told that an address is mistyped | It took those for addresses | It reads the headings |
| The signer's `PAYS` included the seller's reserve | It showed the whole output | It takes off what the seller's input brings, which the signature commits to. The test is `kestrel_signs_on_a_machine_with_no_network` |
