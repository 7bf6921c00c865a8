//! Cancelling a limit order in one step. What it has traded stays traded.

use crate::activity::{Activity, is_on_offer};
use crate::api::{Advice, Agreed, Outcome, Preview, State, Units};
use crate::error::items;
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
        let open = self.open_parts(id)?;
        if !open.is_empty() {
            self.ready_to_sign(ledger)?;
        }
        let (parts, doubtful): (Vec<_>, Vec<_>) =
            open.iter().partition(|&&part| self.can_be_cancelled_now(part));
        let mut preview = self.preview_cancellations(ledger, id, &parts, request.fee_rate)?;
        if !doubtful.is_empty() {
            preview.advice.warn(format!(
                "The wallet does not expect {} to be mined. If that happens all the same, a swap \
                 stands, and a lot is cancelled for a fee of its own.",
                items(&doubtful)
            ));
        }
        if request.dry_run {
            return Ok(Outcome::Preview(preview));
        }
        request.agreed.allows(&preview, false)?;
        if !open.is_empty() {
            self.check_unlocked()?;
        }
        let all = self.limit_orders.get(id)?.parts.clone();
        self.stop_order(id);
        all.iter().for_each(|&part| self.close_quote(part));
        self.restate();
        let agreed = Agreed { stops: [preview.agreed.stops, all].concat(), ..Agreed::default() };
        // A part that can't be cancelled must not leave the later ones on offer.
        let mut outcome = Ok(());
        for part in parts {
            // Replacing one transaction also stops those that rest on it.
            if self.open_parts(id)?.contains(&part) && self.can_be_cancelled_now(part) {
                let (fee_rate, agreed) = (request.fee_rate, agreed.clone());
                let cancel = Order { fee_rate, agreed, ..Action::Cancel(part).into() };
                outcome = outcome.and(self.place_tagged(ledger, time, &cancel, None).map(drop));
            }
        }
        for part in self.open_parts(id)? {
            outcome = outcome.and(self.withdraw_if_opened(ledger, part));
        }
        self.restate();
        outcome.and(self.activity(id)).map(Outcome::Placed)
    }

    /// An order's lots that no cancellation of their own races, and the live swaps that providers refuse
    /// and its other side holds.
    fn open_parts(&self, order: u64) -> Result<Vec<u64>, Error> {
        let stalled = self.stalled_swaps();
        let is_open = |part: &u64| {
            let is_lot = self.activities.get(*part).is_ok_and(|item| {
                let is_raced = || match item.abandoned {
                    true => item.is_cancel_asked(&self.graph),
                    false => self.is_being_cancelled(item),
                };
                let may_be_sold =
                    |state| is_on_offer(state) || state == State::Cancelling && !is_raced();
                !item.offers.is_empty() && item.state.is_some_and(may_be_sold)
            });
            is_lot || stalled.iter().any(|(swap, why)| swap == part && *why != Stalled::Unsigned)
        };
        Ok(self.limit_orders.get(order)?.parts.iter().copied().filter(is_open).collect())
    }

    /// False if another item's cancellation has stopped it, or if no coin can pay to replace it.
    fn can_be_cancelled_now(&self, part: u64) -> bool {
        let is_stopped = |item: &Activity| item.abandoned && item.state == Some(State::Cancelling);
        !self.activities.get(part).is_ok_and(is_stopped)
            && !matches!(self.plan_cancel(part, None), Err(Error::InsufficientCoin { .. }))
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
