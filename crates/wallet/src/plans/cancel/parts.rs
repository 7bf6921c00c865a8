//! Cancelling a limit order in one step. What it has traded stays traded.
//!
//! The wish is saved for every other part, also for one that has failed or was sold, since a fork may
//! bring that back.

use std::collections::BTreeSet;

use bitcoin::OutPoint;

use super::Recall;
use super::ordered::Opening;
use crate::api::{Advice, Kind, Preview, Units};
use crate::base::{Error, Ledger, coin, items, spends};
use crate::intents::{Activity, Item, Role, Threat};
use crate::plans::{Canceller, Plan, Series};

const STOPS: &str = "This also stops {}, which can't be mined without this order's transactions. Order \
    again what you still want, once the cancellation is mined.";
const SLOW: &str = "The wallet has no coin to add for {}, so that cancellation pays just the offer's \
    reserve and may be slow. Raise its fee once there is coin.";
const DEAR: &str = "Cancelling {} replaces a transaction, which takes a higher fee rate.";
const LATE: &str = "Full nodes would take no cancellation of {} that the wallet can pay for now, so \
    others may still complete that. The node keeps trying while it runs.";
const UNDER_WAY: &str = "The cancellation of {} is under way, and this does not change its fee. \
    A bump of that item does.";
const DORMANT: &str = "A reorganisation or a lost race may bring back {}. The wallet then cancels \
    what has not traded, for a fee of its own.";

impl Canceller<'_> {
    /// As for one offer, it replaces the lots' openings only if their chain has no room for children.
    pub fn plan_recall(&self, ledger: &dyn Ledger, order: u64, rate: u64) -> Recall {
        let plan = |opening| self.canceller().recall(ledger, order, opening, rate);
        match plan(Opening::Keep) {
            (kept, 0) => kept,
            (kept, late) => {
                Some(plan(Opening::Replace)).filter(|it| it.1 < late).map_or(kept, |it| it.0)
            }
        }
    }

    pub fn parts_to_cancel(&self, order: u64) -> Vec<u64> {
        self.parts(order).filter(|(_, it)| self.is_to_be_cancelled(it)).map(|it| it.0).collect()
    }

    /// It also counts the parts that it has no cancellation for.
    fn recall(
        mut self,
        ledger: &dyn Ledger,
        order: u64,
        opening: Opening,
        rate: u64,
    ) -> (Recall, usize) {
        let parts = Vec::from_iter(self.parts(order).filter(|(_, it)| self.is_to_be_cancelled(it)));
        let (open, others): (Vec<_>, Vec<_>) =
            parts.iter().partition(|it| self.read(it.1).is_unopposed() || self.is_refused(it.1));
        let (mut series, mut slow, mut dear) = (Series::default(), Vec::new(), Vec::new());
        // Replacements go first, so that no child rests on what they evict.
        for replaces in [true, false] {
            for &(id, part) in &open {
                let lot = part.threats(self.graph).into_iter().find_map(|it| it.lot);
                let plans = (!self.stops(part)).then(|| self.plans_for(id, lot, opening, rate));
                for plan in plans.into_iter().flatten() {
                    let first = plan.funded.psbt.unsigned_tx.input[0].previous_output;
                    let (is_child, paid) =
                        (part.offers.iter().any(|it| it.0 == first), plan.funded.rate);
                    if is_child == replaces {
                        break;
                    } else if self.add(&mut series, ledger, plan) {
                        slow.extend((paid < rate).then_some(id));
                        dear.extend((paid > rate).then_some(id));
                        break;
                    }
                }
            }
        }
        let late = Vec::from_iter(open.iter().filter(|it| !self.stops(it.1)).map(|it| it.0));
        let stops = BTreeSet::from_iter(series.steps().iter().flat_map(|it| it.plan.stops.clone()));
        let is_other = |item: &u64| self.limit_orders.order_of(*item) != Some(order);
        let stops = Vec::from_iter(stops.into_iter().filter(is_other));
        let (mut fee, mut kept_back) = (series.fee(), 0);
        for &(id, part) in parts.iter().filter(|(_, part)| part.negotiation.is_none()) {
            for threat in self.read(part).unanswered() {
                let plan =
                    (!self.shuts_out(threat)).then(|| self.plan_unasked(id, threat, Some(rate)));
                let Some(Ok(plan)) = plan else { continue };
                let is_kept =
                    self.evicted.contains(&threat.txid) || self.view().is_replaced(threat.txid);
                let paid = plan.funded.fee;
                if self.add(&mut series, ledger, plan) {
                    *if is_kept { &mut kept_back } else { &mut fee } += paid;
                }
            }
        }

        let may_return =
            |it: &&(u64, &Activity)| !it.1.is_cancel_asked(self.graph) && self.is_undecided(it.1);
        let dormant = Vec::from_iter(others.iter().filter(may_return).copied());
        let signs = !open.is_empty() || dormant.iter().any(|(_, part)| !part.offers.is_empty());
        let dormant = Vec::from_iter(dormant.iter().filter(|_| signs).map(|it| it.0));
        let is_under_way = |it: &&(u64, &Activity)| {
            self.read(it.1)
                .open_version(Role::Cancel)
                .is_some_and(|it| self.view().is_leading(it.0))
        };
        let under_way = Vec::from_iter(others.iter().filter(is_under_way).map(|it| it.0));
        let told = [
            (&stops, STOPS),
            (&slow, SLOW),
            (&dear, DEAR),
            (&late, LATE),
            (&under_way, UNDER_WAY),
            (&dormant, DORMANT),
        ];
        let told = told.into_iter().filter(|(ids, _)| !ids.is_empty());
        let mut warnings = Vec::from_iter(told.map(|(ids, text)| text.replace("{}", &items(ids))));
        if signs && kept_back > fee {
            warnings.push(format!(
                "That fee is for the case that lots are mined before this replaces them. Otherwise it \
                 is only {}.",
                coin(fee)
            ));
        }
        let fee = if signs { fee.max(kept_back) } else { 0 };
        let mut preview = Preview::new(ledger.block(), Units(0), Units(0), fee.into());
        (preview.fee_rate, preview.agreed.stops) = (rate as f64 / 1000.0, stops);
        preview.advice = Advice::new(None, warnings);
        let (items, series) = (parts.iter().map(|it| it.0).collect(), signs.then_some(series));
        (Recall { orders: vec![order], items, series, rate: Some(rate), preview }, late.len())
    }

    /// A part's cancellations, the nearest to `rate` first. A replacement may have to pay more, and a
    /// lot's reserve alone may pay less.
    fn plans_for(&self, id: u64, lot: Option<OutPoint>, opening: Opening, rate: u64) -> Vec<Plan> {
        let plan = match self.plan_ordered(id, opening, Some(rate)) {
            Err(Error::BadAmount(_)) => self.plan_ordered(id, opening, None),
            plan => plan,
        };
        let reserve =
            lot.filter(|lot| self.view().is_sound(lot.txid)).and_then(|it| self.spend_reserve(it));
        // A cheaper one would take the place of a refused cancellation, and fare no better.
        let is_refused = self.activities.is(id, |part| self.is_refused(part));
        let paid = lot.filter(|_| is_refused).map(|lot| self.graph.most_for_spare(&lot));
        let reserve = reserve.filter(|it| Some(it.fee) > paid);
        plan.into_iter()
            .chain(reserve.map(|it| Plan::of(Item::Old(id), Role::Cancel, it)))
            .collect()
    }

    /// Says whether the plan has passed the gate.
    fn add(&mut self, series: &mut Series, ledger: &dyn Ledger, plan: Plan) -> bool {
        let is_standby = self.is_standby(spends(&plan.funded.psbt.unsigned_tx).take(1));
        let Ok(step) = series.push(&self.gate(ledger), plan).map(|()| series.last()) else {
            return false;
        };
        self.change.extend(step.change(self).map(|coin| (coin, is_standby)));
        self.spent.extend(spends(step.transaction()));
        self.evicted.extend(self.purse.graph.evicted_by(spends(step.transaction())));
        true
    }

    fn shuts_out(&self, threat: Threat) -> bool {
        threat.coins(self.graph).any(|from| self.spent.contains(&from))
    }

    /// Whether the cancellations so far stand in a part's way. Replacing one transaction also stops those
    /// that rest on it.
    fn stops(&self, part: &Activity) -> bool {
        let is_stopped = |it: Threat| self.shuts_out(it) || self.evicted.contains(&it.txid);
        let open = match self.is_refused(part) {
            true => part.threats(self.graph),
            false => self.read(part).unanswered(),
        };
        open.into_iter().any(is_stopped)
    }

    /// Whether providers refuse a part's cancellation. The wallet signs no dearer one unless it is ordered to.
    fn is_refused(&self, part: &Activity) -> bool {
        let cancellation = self.read(part).open_version(Role::Cancel);
        cancellation.is_some_and(|(txid, _)| self.is_refused_cancellation(txid))
            && !part.threats(self.graph).is_empty()
    }

    /// Whether a part is a lot, or a swap that the order does not count as traded. One that its maker has
    /// yet to sign is left to [`Wallet::cancel_stalled_swap`].
    fn is_to_be_cancelled(&self, part: &Activity) -> bool {
        let has_failed = || match self.read(part).version(Role::Deal) {
            Some((txid, swap)) => {
                swap.block.is_none() && swap.is_complete() && !self.view().is_leading(txid)
            }
            None => part.versions(self.graph, Role::Deal).any(|(_, swap)| swap.is_complete()),
        };
        !part.offers.is_empty() || matches!(part.kind, Some(Kind::Buy | Kind::Sell)) && has_failed()
    }

    /// Whether no final block has settled a part.
    fn is_undecided(&self, part: &Activity) -> bool {
        let mut versions = part.txs.iter().filter(|(_, role)| *role != Role::Cancel);
        versions.any(|&(txid, _)| !self.is_gone_for_good(OutPoint::new(txid, 0)))
    }
}
