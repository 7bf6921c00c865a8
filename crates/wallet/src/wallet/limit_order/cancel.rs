//! Cancelling a limit order in one step. What it has traded stays traded.
//!
//! The wish is saved for every other part, also for one that has failed or was sold, since a fork may
//! bring that back. [`Wallet::reconcile`] then carries it on.

use std::collections::BTreeSet;

use crate::api::{Advice, Outcome, Preview, Units};
use crate::base::{Error, Ledger, coin, items};
use crate::intents::Order;
use crate::plans::Permit;
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Stops an order, ends its quotes, and cancels each part that another trader could still complete.
    /// It does all of that or nothing.
    pub(crate) fn cancel_order(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
        request: &Order,
    ) -> Result<Outcome, Error> {
        let (rate, permit) = (self.fee_rate(request.fee_rate)?, self.permit(ledger));
        let parts = self
            .listings()
            .parts(id)
            .filter(|(_, part)| self.purse().canceller().is_to_be_cancelled(part));
        let parts = Vec::from_iter(parts.map(|(part, _)| part));
        let free = Preview::new(ledger.block(), Units(0), Units(0), Units(0));
        let sign = |wallet: &mut Self| {
            wallet.sign_cancellations(permit.clone()?, time, (id, &parts), rate)
        };
        match (
            parts.iter().any(|&part| self.purse().canceller().needs_signature(part)),
            request.dry_run,
        ) {
            (false, true) => {
                return Ok(Outcome::Preview(Preview { fee_rate: rate as f64 / 1000.0, ..free }));
            }
            (false, false) => self.call_off(id, &parts),
            (true, true) => return self.dry_run(sign).map(Outcome::Preview),
            (true, false) => {
                permit.clone().and(self.check_unlocked())?;
                self.atomically(|wallet| request.agreed.allows(&sign(wallet)?, false))?;
            }
        }
        self.restate();
        self.activity(id).map(Outcome::Placed)
    }

    /// Saves the owner's wish.
    pub(crate) fn call_off(&mut self, order: u64, parts: &[u64]) {
        for &id in parts {
            if self.activities.get(id).is_ok_and(|part| !part.is_cancel_asked(&self.graph)) {
                self.record(Record::CalledOff { id });
            }
        }
        let all = Vec::from_iter(self.listings().parts(order).map(|(part, _)| part));
        all.into_iter().for_each(|part| self.close_quote(part));
        self.unsettle_open();
        self.stop_order(order);
    }

    /// Carries the cancellation out, and says what it has done.
    fn sign_cancellations(
        &mut self,
        permit: Permit,
        time: u64,
        (order, parts): (u64, &[u64]),
        rate: u64,
    ) -> Result<Preview, Error> {
        let known_before = self.graph.txs.len();
        let (mut stops, mut warnings) = (BTreeSet::new(), Vec::new());
        let (mut slow, mut dear, mut late, mut dormant) = (vec![], vec![], vec![], vec![]);
        for &id in parts {
            let part = self.activities.get(id)?;
            // Replacing one transaction also stops those that rest on it.
            if !self.reader().read(part).is_unopposed() {
                let may_return = !part.is_cancel_asked(&self.graph)
                    && self.purse().canceller().is_undecided(part);
                dormant.extend(may_return.then_some(id));
            } else if let Some(plan) =
                self.purse().canceller().plan_cancel_of_part(permit.ledger(), id, rate)
            {
                slow.extend((plan.funded.rate < rate).then_some(id));
                dear.extend((plan.funded.rate > rate).then_some(id));
                stops.extend(plan.stops.iter().copied());
                self.carry_out(permit, time, plan)?;
            } else {
                late.push(id);
            }
        }
        stops.retain(|&item| self.limit_orders.order_of(item) != Some(order));
        let stops = Vec::from_iter(stops);
        self.leave_to_owner(&stops);
        self.call_off(order, parts);
        self.reconcile_with(permit, parts, Some(rate));

        let mut warn = |ids: &[u64], text: &str| {
            warnings.extend((!ids.is_empty()).then(|| text.replace("{}", &items(ids))));
        };
        warn(&stops, STOPS);
        warn(&slow, SLOW);
        warn(&dear, DEAR);
        warn(&late, LATE);
        warn(&dormant, DORMANT);
        let [fee, kept_back] = [false, true].map(|is_kept_back| {
            let signed = self.graph.txs[known_before..].iter();
            let such = signed
                .filter(|(txid, _)| self.reader().view().is_withdrawn(**txid) == is_kept_back);
            such.filter_map(|(_, known)| Some(known.made.as_ref()?.fee)).sum::<u64>()
        });
        if kept_back > fee {
            warnings.push(format!(
                "That fee is for the case that lots are mined before this replaces them. Otherwise it \
                 is only {}.",
                coin(fee)
            ));
        }
        let fee = fee.max(kept_back);
        let mut preview = Preview::new(permit.ledger().block(), Units(0), Units(0), fee.into());
        (preview.fee_rate, preview.agreed.stops) = (rate as f64 / 1000.0, stops);
        Ok(Preview { advice: Advice::new(None, warnings), ..preview })
    }
}

const STOPS: &str = "This also stops {}, which can't be mined without this order's transactions. Order \
    again what you still want, once the cancellation is mined.";

const SLOW: &str = "The wallet has no coin to add for {}, so that cancellation pays just the offer's \
    reserve and may be slow. Raise its fee once there is coin.";

const DEAR: &str = "Cancelling {} replaces a transaction, which takes a higher fee rate.";
const LATE: &str = "Full nodes would take no cancellation of {} that the wallet can pay for now, so \
    others may still complete that. The node keeps trying while it runs.";

const DORMANT: &str = "A reorganisation or a lost race may bring back {}. The wallet then cancels \
    what has not traded, for a fee of its own.";
