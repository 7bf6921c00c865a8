//! The cancellation that the owner previews and orders.

use bitcoin::OutPoint;

use super::Allowance;
use super::draft::Basis;
use crate::api::State;
use crate::base::{Error, Result, coin};
use crate::intents::{Activity, Role, Threat};
use crate::plans::{Canceller, Plan};

/// What an offer's cancellation does with an opening that is not mined.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Opening {
    /// It spends the offer's output, if a child can end the offer.
    Keep,
    Replace,
}

impl Canceller<'_> {
    /// It leaves a sound opening, and all that rests on it, alone, unless that chain has no room for a child.
    pub fn plan_cancel(&self, id: u64, rate: Option<u64>) -> Result<Plan> {
        let plan = self.plan_ordered(id, Opening::Keep, rate)?;
        match self.check_chain(&plan.funded.psbt.unsigned_tx, &[]) {
            Ok(_) => Ok(plan),
            Err(_) => self.plan_ordered(id, Opening::Replace, rate),
        }
    }

    /// The version or the lot that a cancellation is to race. It refuses an item that can't be cancelled.
    pub fn threat_to_cancel(&self, id: u64) -> Result<Threat> {
        let activity = self.activities.get(id)?;
        let (state, _) = self.assess(activity);
        let refusal = || Error::WrongState(format!("item {id} is {state}, and can't be cancelled"));
        let deal = self.read(activity).open_version(Role::Deal);
        if deal.is_some_and(|(txid, _)| self.view().is_spurned(txid)) {
            let why = "needs no cancellation: providers refuse it, so it is not sent, and your next payment ends it";
            return Err(Error::WrongState(format!("item {id} {why}")));
        }
        let is_open = match state {
            State::Signed | State::Pending | State::Reorged => true,
            State::Cancelling => !self.is_being_cancelled(activity),
            _ => false,
        };
        let (threats, unanswered) =
            (activity.threats(self.graph), self.read(activity).unanswered());
        let role = if activity.offers.is_empty() { Role::Deal } else { Role::Split };
        let likeliest = self.read(activity).version(role).map(|(txid, _)| txid);
        let is_own = |it: &&Threat| it.lot.is_some() || self.is_own(&self.graph.txs[&it.txid]);
        let threat = threats.iter().filter(is_own).max_by_key(|it| {
            let frees_coins = it.lot.is_none() && !self.inputs_of(it.txid, Basis::Sound).is_empty();
            let is_unanswered = it.lot.is_none() && unanswered.contains(it);
            (is_unanswered, frees_coins, Some(it.txid) == likeliest)
        });
        threat.copied().filter(|_| is_open).ok_or_else(refusal)
    }

    pub(super) fn plan_ordered(
        &self,
        id: u64,
        opening: Opening,
        rate: Option<u64>,
    ) -> Result<Plan> {
        let (item, threat) = (self.activities.get(id)?, self.threat_to_cancel(id)?);
        let allowance = Allowance::Previewed(rate);
        let has_child = |lot: &OutPoint| match opening {
            Opening::Keep => !self.must_replace_opening((id, *lot), allowance),
            Opening::Replace => !self.graph.open.contains(&lot.txid),
        };
        let draft = match threat.lot.filter(has_child) {
            Some(lot) => self.draft_withdrawal(lot),
            None => self.draft_rival(threat.txid, &item.threats(self.graph))?,
        };
        let lot = threat.lot.filter(|lot| self.view().is_sound(lot.txid));
        let lot = lot.filter(|lot| opening == Opening::Keep || has_child(lot));
        let mut plan = self.answer((id, lot), &draft, allowance)?;

        let is_left =
            |it: &Threat| it.coins(self.graph).all(|from| draft.spends().all(|it| it != from));
        if threat.lot.is_none() && self.read(item).unanswered().iter().any(is_left) {
            plan.warnings.push(format!(
                "Another version of item {id} rests on what a reorganisation removed. If that comes \
                 back, it takes a second cancellation, which {} and has its own fee.", if self.has_seed { "is signed now" } else { "you must then order" }
            ));
        }
        let inputs = &plan.funded.psbt.unsigned_tx.input;
        if plan.funded.rate < rate.unwrap_or(self.fee_estimate()) {
            plan.warnings.push(format!(
                "The wallet has no coin to add to what the offer holds, so this pays less than the usual \
                 fee rate and may be slow. Raise the fee of item {id} once there is coin."
            ));
        } else if self.has_seed && inputs.len() > 1 && threat.lot == Some(inputs[0].previous_output)
        {
            plan.warnings.push(format!(
                "If a race or a reorganisation takes the coin for this fee, the offer is cancelled anew \
                 at the usual fee rate, but for no more than twice the lost fee, the reserve or {}.",
                coin(self.most_for_renewal(id, plan.funded.fee)?)
            ));
        }
        Ok(plan)
    }

    /// A child would share the fate of an opening that can't be mined. And another copy's opening that
    /// a fork has dropped may hold an unknown amount, or all the wallet's coin, which no child frees.
    fn must_replace_opening(&self, (id, lot): (u64, OutPoint), allowance: Allowance) -> bool {
        let is_doubtful = !self.view().is_sound(lot.txid);
        let opening = &self.graph.txs[&lot.txid];
        if opening.made.is_some() {
            return is_doubtful;
        }
        let can_have_child = || {
            let coins = self.coins().for_trade().coin;
            opening.moved.is_some()
                && coins.iter().any(|coin| opening.input_of(&coin.outpoint).is_none())
                && self.fund_within(allowance, id, &self.draft_withdrawal(lot), None).is_ok()
        };
        self.graph.open.contains(&lot.txid)
            && !self.inputs_of(lot.txid, Basis::Doubtful).is_empty()
            && (is_doubtful || !can_have_child())
    }

    /// Whether a cancellation of this wallet's is on its way, and another could do no more.
    fn is_being_cancelled(&self, activity: &Activity) -> bool {
        let cancellation = self.read(activity).open_version(Role::Cancel);
        !self.read(activity).has_lost_cancellation()
            && cancellation.is_some_and(|it| it.1.made.is_some() && self.view().is_sound(it.0))
    }
}
