//! Cancelling a limit order in one step. What it has traded stays traded.

use crate::activity::is_on_offer;
use crate::api::{Advice, Outcome, Preview, State, Units};
use crate::order::fee_rate;
use crate::{Action, Error, Ledger, Order, Stalled, Wallet};

impl Wallet {
    /// Stops an order, ends its quotes, and cancels each part that another trader could still complete.
    pub(crate) fn cancel_order(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        request: &Order,
    ) -> Result<Outcome, Error> {
        let parts = self.parts_to_cancel(id)?;
        if !parts.is_empty() {
            self.ready_to_sign(ledger)?;
        }
        let preview = self.preview_cancellations(ledger, id, &parts, request.fee_rate)?;
        if request.dry_run {
            return Ok(Outcome::Preview(preview));
        }
        request.agreed.allows(&preview, false)?;
        if !parts.is_empty() {
            self.check_unlocked()?;
        }
        self.stop_order(id);
        for part in self.limit_orders.get(id)?.parts.clone() {
            self.close_quote(part);
        }
        self.restate();
        for part in parts {
            // Replacing one opening also ends those that rest on it.
            if self.parts_to_cancel(id)?.contains(&part) {
                let cancel = Order { fee_rate: request.fee_rate, ..Action::Cancel(part).into() };
                self.place_tagged(ledger, time, &cancel, None)?;
            }
        }
        self.activity(id).map(Outcome::Placed)
    }

    /// An order's open lots, and the live swaps that providers refuse and its other side holds.
    fn parts_to_cancel(&self, order: u64) -> Result<Vec<u64>, Error> {
        let stalled = self.stalled_swaps();
        let is_open = |part: &u64| {
            let is_lot = self.activities.get(*part).is_ok_and(|item| {
                let may_be_sold = |state| {
                    is_on_offer(state)
                        || state == State::Cancelling && !self.is_being_cancelled(item)
                };
                !item.offers.is_empty() && !item.abandoned && item.state.is_some_and(may_be_sold)
            });
            is_lot || stalled.iter().any(|(swap, why)| swap == part && *why != Stalled::Unsigned)
        };
        Ok(self.limit_orders.get(order)?.parts.iter().copied().filter(is_open).collect())
    }

    fn preview_cancellations(
        &self,
        ledger: &dyn Ledger,
        order: u64,
        parts: &[u64],
        named_rate: Option<f64>,
    ) -> Result<Preview, Error> {
        let named = named_rate.map(fee_rate).transpose()?;
        let (mut fee, mut rates, mut stops, mut warnings) = (0, Vec::new(), Vec::new(), Vec::new());
        for &part in parts {
            let plan = self.plan_cancel(part, named)?;
            fee += plan.funded.fee;
            rates.push(plan.funded.rate);
            stops.extend(plan.stops);
            warnings.extend(plan.warnings);
        }
        // Clients name the preview's rate in the order, so one rate must do for every part.
        let rate = rates.iter().copied().max().unwrap_or(self.fee_rate(named_rate)?);
        if named.is_none() && rates.iter().any(|&its| its != rate) {
            let same = self.preview_cancellations(ledger, order, parts, Some(rate as f64 / 1000.0));
            if same.is_ok() {
                return same;
            }
        }
        stops.retain(|&item| self.limit_orders.order_of(item) != Some(order));
        let mut preview = Preview::new(ledger.block(), Units(0), Units(0), fee.into());
        (preview.fee_rate, preview.agreed.stops) = (rate as f64 / 1000.0, stops);
        Ok(Preview { advice: Advice::new(None, warnings), ..preview })
    }
}
