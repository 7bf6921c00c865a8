# csv-calls-invalid-payment-final: the CSV and the events call a payment on an invalid branch final

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/finality.rs::an_item_and_its_row_and_its_event_are_final_only_with_six_certified_blocks_on_top`
- **Found by:** a model that tested 0.7.0

A deposit lay six deep on a branch that one provider of three backed. The feed said `confirmed`, but the history, the CSV and the event said `final`.

**Cause.** An item's state went by depth, and only the history and the feed knew of certificates.

**Fix.** The wallet has [one final height](../one-final-height.md), which is its certified height less six. An item's state goes by it, and a certificate that comes late makes the event.
