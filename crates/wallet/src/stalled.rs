//! The cancellations that a wallet makes by itself: of live swaps that have stalled, and in place of
//! those that were lost.

use bitcoin::{OutPoint, TxOut, Txid};

use crate::activity::{Activity, Role};
use crate::api::State;
use crate::cancel::Opening;
use crate::draft::Fee;
use crate::graph::spends;
use crate::limits::{BUDGET_SHARE, FEE_RATE_KVB, RENEWAL_FEE_FACTOR};
use crate::pending::whole_fee;
use crate::plan::Plan;
use crate::postings::Part;
use crate::record::Record;
use crate::view::{Doubt, Threat};
use crate::{Error, Ledger, Wallet};

/// Why the other side of a live swap could still complete it whenever that suits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stalled {
    /// The maker has not signed.
    Unsigned,
    /// Providers refuse it.
    Refused,
    /// It had failed before a fork made it possible again.
    Revived,
}

impl Wallet {
    /// The live swaps that have stalled, oldest first. One that the wallet has since shut out with
    /// a transaction that is likely to be mined is not among them.
    pub fn stalled_swaps(&self) -> Vec<(u64, Stalled)> {
        let stalled = |id: u64| Some((id, self.stall_of(id)?));
        self.activities.unsettled.iter().copied().filter_map(stalled).collect()
    }

    fn stall_of(&self, id: u64) -> Option<Stalled> {
        let activity = self.activities.get(id).ok().filter(|it| it.negotiation.is_some())?;
        let (State::Signed | State::Pending | State::Reorged, Some(txid)) = self.assess(activity)
        else {
            return None;
        };
        let (view, swap) = (self.view(), self.view().get(txid)?);
        let shuts_out = |txid: &Txid| {
            let known = &self.graph.txs[txid];
            // A payment that providers refuse is sent again, and a cancellation would fare no better.
            let is_sent =
                view.get(*txid).is_some_and(|open| !open.inherits_doubt && !open.is_withdrawn);
            known.made.is_some()
                && known.activity != Some(id)
                && (view.is_sound(*txid) || is_sent && self.is_all_own(known))
        };
        match () {
            _ if swap.replacements.iter().any(shuts_out) => None,
            _ if !self.graph.txs[&txid].is_complete() => Some(Stalled::Unsigned),
            _ if swap.doubt == Some(Doubt::Ended) => Some(Stalled::Revived),
            _ => self.verdicts.is_refused(txid).then_some(Stalled::Refused),
        }
    }

    /// The coin that has the tag of a swap's key. Another copy with that key spends the same coin, and
    /// a cancellation would race that copy's swap.
    pub fn tagged_coin(&self, id: u64) -> Option<(OutPoint, TxOut)> {
        let (_, swap) = self.activities.get(id).ok()?.versions(&self.graph, Role::Deal).last()?;
        let coin = self.tagged_input(&swap.tx)?;
        Some((coin, self.graph.output(&coin)?.clone()))
    }

    /// Why the wallet leaves a stalled swap open, if it does.
    pub(crate) fn pause_of_fill(&self, id: u64) -> Option<&'static str> {
        let activity = self.activities.get(id).ok()?;
        if activity.quote.is_none() {
            return (activity.abandoned && self.stall_of(id) == Some(Stalled::Unsigned)).then_some(
        "the wallet has no coin to cancel it, so its maker can complete it until you get some, \
         or sell these tokens again",
    );
        }
        let (swap, _) = self.read(activity).version(Role::Deal)?;
        if let Some(why) = self.waits_its_turn(swap) {
            return Some(why);
        }
        self.stall_of(id)?;
        matches!(self.plan_cheap_cancel(id, swap), Err(Error::Changed(_))).then_some(
            "the quote's fee budget can't pay to cancel it, so its taker can complete it until you \
             cancel it or spend its coins",
        )
    }

    /// The most that this wallet has offered to pay for cancelling an item.
    pub(crate) fn dearest_cancellation(&self, activity: &Activity) -> u64 {
        let cancellations = activity.txs.iter().filter(|(_, role)| *role == Role::Cancel);
        let made = cancellations.filter_map(|(txid, _)| self.graph.txs[txid].made.as_ref());
        made.map(|made| made.fee).max().unwrap_or(0)
    }

    /// The items to cancel again, because they can still complete and no cancellation races them.
    pub fn lost_cancellations(&self) -> Vec<u64> {
        let is_lost = |id: &u64| {
            self.activities.get(*id).is_ok_and(|it| self.read(it).has_lost_cancellation())
        };
        self.activities.unsettled.iter().copied().filter(is_lost).collect()
    }

    /// What keeps an item from ending, if its owner has ended it or has been told that it had.
    pub(crate) fn pause_of_cancellation(&self, activity: &Activity) -> Option<&'static str> {
        let threats = activity.threats(&self.graph);
        let view = self.view();
        let is_missing = |txid: &Txid| view.doubt(*txid) == Some(Doubt::Missing);
        let is_running = |txid: &Txid| !self.verdicts.is_refused(*txid) && !is_missing(txid);
        let is_raced = || {
            threats.iter().all(|threat| {
                view.get(threat.txid).is_some_and(|open| open.replacements.iter().any(is_running))
            })
        };
        let versions = || threats.iter().map(|it| &self.graph.txs[&it.txid]);
        let is_receipt = activity.kind.is_none() && !versions().any(|it| self.is_own(it));
        let is_dropped =
            activity.offers.is_empty() && versions().all(|it| it.made.is_none() && it.was_mined);
        let is_unopposed = || !activity.is_cancel_asked(&self.graph) && !is_raced();
        Some(match self.check_unlocked() {
            Err(Error::Locked) if threats.is_empty() && self.lacks_spare(activity) => {
                "a reorganisation could undo its cancellation, which another copy of this wallet \
                 made; unlock the wallet once, so that this copy can then cancel it anew"
            }
            _ if threats.is_empty() || is_receipt => return None,
            Ok(()) if self.read(activity).has_lost_cancellation() => {
                "its cancellation was lost, and is made again as soon as the wallet can sign and pay for one"
            }
            Err(Error::WatchOnly) if self.read(activity).has_lost_cancellation() => {
                "its cancellation was lost, and a watch-only wallet can't sign another; cancel it again"
            }
            Err(_) if self.read(activity).has_lost_cancellation() => {
                "its cancellation was lost, and is made again once the wallet is unlocked"
            }
            _ if activity.has_ended && is_unopposed() => {
                "it had ended, but a reorganisation has made it possible again; the wallet does not \
                 send or list it, and only a cancellation keeps others from completing it"
            }
            _ if activity.has_ended && activity.state != Some(State::Cancelling) => {
                "it had ended, but a reorganisation has made it possible again; the wallet does not \
                 send or list it, and a later item that spends its coins ends it once that is mined"
            }
            _ if is_dropped && is_unopposed() => {
                "another copy of this wallet signed it, and a reorganisation has removed it; this \
                 copy does not send it, and only a cancellation keeps others from completing it"
            }
            _ if threats
                .iter()
                .filter_map(|it| view.get(it.txid))
                .any(|it| it.rests_on_missing) =>
            {
                "it rests on a deposit that a reorganisation removed, and that providers lack; if it \
                 holds other coins, a cancellation frees them"
            }
            _ => return None,
        })
    }

    /// Cancels a stalled swap, or an item whose cancellation was lost. What was built on it stops too.
    pub fn cancel_unattended(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        id: u64,
    ) -> Result<(), Error> {
        self.ready_to_sign(ledger)?;
        if self.sign_again(ledger, id) || self.check_unlocked().is_err() && self.send_presigned(id)
        {
            self.restate();
            return Ok(());
        }
        let activity = self.activities.get(id)?;
        let plan = match self.read(activity).version(Role::Deal) {
            Some((swap, _)) if activity.negotiation.is_some() => {
                match self.plan_cheap_cancel(id, swap) {
                    // A seller with no coin would never get its tokens back. Their next spend ends the swap instead.
                    Err(short @ Error::InsufficientCoin { .. })
                        if !activity.abandoned && !self.graph.txs[&swap].is_complete() =>
                    {
                        self.record(Record::Abandoned { id });
                        self.restate();
                        return Err(short);
                    }
                    plan => plan?,
                }
            }
            _ => match (self.plan_renewal(id)?, self.threat_to_cancel(id)?) {
                (plan, threat) if self.oversteps(id, &plan, threat)? => {
                    self.plan_answer(id, threat, self.fee_estimate())?
                }
                (plan, _) => plan,
            },
        };
        let quote = activity.quote.filter(|_| activity.negotiation.is_some());
        self.carry_out(ledger, time, plan)?;
        if let Some(quote) = quote {
            self.record(Record::Attached { id, quote, part: Part::Cancellation });
        }
        self.restate();
        Ok(())
    }

    /// A cancellation in place of a lost one. Outbidding that and all that rests on it may cost any sum, and
    /// gains little: a mempool that holds the lost one ends the offer with that.
    fn plan_renewal(&self, id: u64) -> Result<Plan, Error> {
        let (item, plan) = (self.activities.get(id)?, self.plan_gentle_cancel(id, None)?);
        if plan.funded.fee <= RENEWAL_FEE_FACTOR * self.dearest_cancellation(item) {
            return Ok(plan);
        }
        let is_other = |txid| !item.txs.contains(&(txid, Role::Cancel));
        let at = |rate| {
            self.plan_cancel_with(id, Opening::Keep, &|draft| self.outbid(draft, rate, is_other))
        };
        let (usual, from_reserve) = (at(None).unwrap_or(plan), self.plan_cancel_from_reserve(id));
        self.limit_unasked_fee(id, usual, |rate| at(Some(rate)), from_reserve)
    }

    /// Whether a renewal replaces an offer's opening, and so stops or costs more than its owner has agreed to.
    fn oversteps(&self, id: u64, plan: &Plan, threat: Threat) -> Result<bool, Error> {
        let is_left = |lot| spends(&plan.funded.psbt.unsigned_tx).all(|from| from != lot);
        let is_new = |&other: &u64| self.activities.get(other).is_ok_and(|it| !it.abandoned);
        Ok(threat.lot.is_some_and(is_left)
            && (plan.stops.iter().any(is_new) || plan.funded.fee > self.most_for_renewal(id, 0)?))
    }

    /// Lowers the rate of a cancellation that nobody has previewed, until its fee is in proportion to those
    /// that the owner has agreed to for the item, or to its price. The `usual` one stands only if full nodes
    /// would take no cheaper one.
    pub(crate) fn limit_unasked_fee(
        &self,
        id: u64,
        usual: Plan,
        at_rate: impl Fn(u64) -> Result<Plan, Error>,
        from_reserve: Option<Plan>,
    ) -> Result<Plan, Error> {
        let reserve = from_reserve.as_ref().map_or(0, |plan| plan.funded.fee);
        let most = self.most_for_renewal(id, 0)?;
        if usual.funded.fee <= most.max(reserve) {
            return Ok(usual);
        }
        let rate = (usual.funded.rate * most / usual.funded.fee).max(*FEE_RATE_KVB.start());
        let fits =
            |plan: &Plan| from_reserve.is_none() || (reserve..=most).contains(&plan.funded.fee);
        Ok(at_rate(rate).ok().filter(fits).or(from_reserve).unwrap_or(usual))
    }

    /// The bound of that fee, once the owner has also agreed to `fee`. Ending an offer is worth up to its price.
    pub(crate) fn most_for_renewal(&self, id: u64, fee: u64) -> Result<u64, Error> {
        let item = self.activities.get(id)?;
        let deals = item.versions(&self.graph, Role::Deal);
        let fees = deals.filter_map(|(_, known)| Some(known.made.as_ref()?.fee));
        let agreed = fees.fold(self.dearest_cancellation(item).max(fee), u64::max);
        let price = self.figures(id)?.coin.map_or(0, |coin| coin.0.unsigned_abs() as u64);
        let worth = if item.offers.is_empty() { price / BUDGET_SHARE } else { price };
        Ok((RENEWAL_FEE_FACTOR * agreed).max(worth))
    }

    /// A cancellation that costs no more than the owner has agreed to. For a taker that is its own
    /// fee for the swap, and for a maker what is left of the quote's fee budget.
    ///
    /// It also costs no more than the swap, and so can't replace it. If that has reached the full
    /// nodes after all, it completes as ordered, and the swaps that rest on it are safe.
    fn plan_cheap_cancel(&self, id: u64, swap: Txid) -> Result<Plan, Error> {
        let (activity, known) = (self.activities.get(id)?, &self.graph.txs[&swap]);
        let own_fee = known.made.as_ref().map_or(0, |made| made.fee);
        let quote = activity.quote.and_then(|quote| self.postings.get(quote));
        // A new version takes the place of a lost one, whose fee is then never paid.
        let budget = |it| self.fee_budget_left(it) + self.dearest_cancellation(activity);
        let most =
            quote.map_or(own_fee, budget).min(whole_fee(&self.graph, known).unwrap_or(u64::MAX));
        let least = *FEE_RATE_KVB.start();
        let own_rate = (own_fee * 1000 / known.tx.vsize() as u64).max(least);
        let mut refusal = Error::Changed("a cancellation would cost more than was agreed".into());
        for rate in [self.fee_estimate().max(own_rate), own_rate, least] {
            match self.plan_cancel_with(id, Opening::Keep, &|_| Ok(Fee::at(rate))) {
                Ok(plan) if plan.funded.fee <= most => return Ok(plan),
                Ok(_) => {}
                Err(error) => refusal = error,
            }
        }
        Err(refusal)
    }
}
