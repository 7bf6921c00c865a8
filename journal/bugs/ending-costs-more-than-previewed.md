# ending-costs-more-than-previewed: an offer's ending paid ten times what its preview had said

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/endings.rs::an_offer_whose_ending_would_cost_more_than_agreed_is_refused`
- **Found by:** a model that checked a record of clients' calls

The estimate rose from 2 to 35 between the preview and the order, and the ending paid 19,000 base units in place of 1,900.

**Cause.** The reserve follows the present estimate, and `agreed` bound only the opening's fee.

**Fix.** `agreed` has `ending_fee`.
