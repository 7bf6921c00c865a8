//! The cancellations that a wallet makes by itself: of live swaps that have stalled, and in place of
//! those that were lost.

use bitcoin::Txid;

use crate::activity::{Activity, Role};
use crate::api::State;
use crate::draft::Fee;
use crate::graph::Known;
use crate::limits::FEE_RATE_KVB;
use crate::pending::ancestry;
use crate::plan::Plan;
use crate::{Error, Ledger, Wallet};

/// Why the other side of a live swap could still complete it whenever that suits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stalled {
    /// The maker has not signed.
    Unsigned,
    /// Providers refuse it.
    Refused,
}

impl Wallet {
    /// The live swaps that have stalled, oldest first. One that the wallet has since shut out with
    /// another swap is not among them.
    pub fn stalled_swaps(&self) -> Vec<(u64, Stalled)> {
        let stalled = |id: u64| {
            let activity = self.activities.get(id).ok().filter(|it| it.negotiation.is_some())?;
            let (State::Signed | State::Pending | State::Reorged, Some(txid)) =
                self.assess(activity)
            else {
                return None;
            };
            let known = &self.graph.txs[&txid];
            let is_other_item = |it: &Known| it.order > known.order && it.activity != Some(id);
            let is_replaced =
                |txid: &Txid| self.graph.rivals(&self.graph.txs[txid]).any(is_other_item);
            let is_shut_out = || ancestry(&self.graph, [txid]).iter().any(is_replaced);
            let why = match self.is_refused(known) {
                _ if !known.is_complete() => Stalled::Unsigned,
                true => Stalled::Refused,
                false => return None,
            };
            (!is_shut_out()).then_some((id, why))
        };
        self.activities.unsettled.iter().copied().filter_map(stalled).collect()
    }

    /// The items to cancel again, because a rival has spent what was to pay their cancellation's fee.
    pub fn lost_cancellations(&self) -> Vec<u64> {
        let is_lost =
            |id: &u64| self.activities.get(*id).is_ok_and(|it| self.has_lost_cancellation(it));
        self.activities.unsettled.iter().copied().filter(is_lost).collect()
    }

    pub(crate) fn was_cancelled_here(&self, activity: &Activity) -> bool {
        let is_own = |txid: &Txid| self.graph.txs[txid].made.is_some();
        activity.txs.iter().any(|(txid, role)| *role == Role::Cancel && is_own(txid))
    }

    pub(crate) fn has_lost_cancellation(&self, activity: &Activity) -> bool {
        self.was_cancelled_here(activity) && self.assess(activity) == (State::Cancelling, None)
    }

    pub(crate) fn pause_of_cancellation(&self, activity: &Activity) -> Option<&'static str> {
        self.has_lost_cancellation(activity).then_some(match self.check_unlocked() {
            Ok(()) => "its cancellation was lost, and is made again once there is coin for the fee",
            Err(_) => "its cancellation was lost, and is made again once the wallet is unlocked",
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
        let activity = self.activities.get(id)?;
        let plan = match self.version(activity, Role::Deal) {
            Some((swap, _)) if activity.negotiation.is_some() => {
                self.plan_cheap_cancel(id, swap)?
            }
            _ => self.plan_cancel(id, None)?,
        };
        self.carry_out(ledger, time, plan)?;
        self.restate();
        Ok(())
    }

    /// A cancellation that costs no more than the swap would have, and so keeps to the order's limit
    /// on fees. It therefore can't replace the swap either. If that has reached the full nodes after
    /// all, it completes as ordered, and the swaps that rest on it are safe.
    fn plan_cheap_cancel(&self, id: u64, swap: Txid) -> Result<Plan, Error> {
        let (most, vbytes) = self.weigh(&[swap]);
        let agreed = most * 1000 / vbytes;
        let mut refusal = Error::Changed("a cancellation would cost more than the swap".into());
        for rate in [self.fee_estimate().max(agreed), agreed, *FEE_RATE_KVB.start()] {
            match self.plan_cancel_with(id, None, |_| Ok(Fee::at(rate))) {
                Ok(plan) if plan.funded.fee <= most => return Ok(plan),
                Ok(_) => {}
                Err(error) => refusal = error,
            }
        }
        Err(refusal)
    }
}
