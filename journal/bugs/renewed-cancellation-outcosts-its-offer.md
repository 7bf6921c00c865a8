# renewed-cancellation-outcosts-its-offer: an unasked cancellation costs almost five times the offer's price

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/reserves.rs::a_lost_cancellation_is_renewed_at_the_usual_rate_up_to_the_bound_in_its_preview`
- **Found by:** a model that followed up earlier testers' leads

The owner agreed to 3,540 units for cancelling an offer whose price was 5,000. After a fork and a rise in fees, the wallet paid 23,600 without asking.

**Cause.** Only the estimate's cap bounded the fee of a renewal.

**Fix.** A cancellation that nobody has previewed lowers its rate until it costs at most the largest of the reserve, twice the item's earlier fee and an offer's price, or a twentieth of another item's. A replacement still pays what full nodes ask for evicting its rival.

**Cost.** In a fee spike, the renewed cancellation of a small item [is slower](cheap-offer-is-cancelled-anew-below-usual-rate.md).
