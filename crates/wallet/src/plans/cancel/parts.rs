//! The cancellations of a limit order's parts.

use bitcoin::OutPoint;

use crate::api::Kind;
use crate::base::{Error, Ledger};
use crate::intents::{Activity, Role};
use crate::plans::{Canceller, Gate, Plan};

impl Canceller<'_> {
    /// Whether a part is a lot, or a swap that the order does not count as traded. One that its maker has
    /// yet to sign is left to [`Wallet::cancel_stalled_swap`].
    pub fn is_to_be_cancelled(&self, part: &Activity) -> bool {
        let has_failed = || match self.read(part).version(Role::Deal) {
            Some((txid, swap)) => {
                swap.block.is_none() && swap.is_complete() && !self.view().is_leading(txid)
            }
            None => part.versions(self.graph, Role::Deal).any(|(_, swap)| swap.is_complete()),
        };
        !part.offers.is_empty() || matches!(part.kind, Some(Kind::Buy | Kind::Sell)) && has_failed()
    }

    /// A lot that may come back needs one too, since the wallet may be locked by then.
    pub fn needs_signature(&self, id: u64) -> bool {
        self.activities.get(id).is_ok_and(|part| {
            let is_new_wish = !part.offers.is_empty() && !part.is_cancel_asked(self.graph);
            self.read(part).is_unopposed() || is_new_wish && self.is_undecided(part)
        })
    }

    /// Whether no final block has settled a part.
    pub fn is_undecided(&self, part: &Activity) -> bool {
        let mut versions = part.txs.iter().filter(|(_, role)| *role != Role::Cancel);
        versions.any(|&(txid, _)| !self.is_gone_for_good(OutPoint::new(txid, 0)))
    }

    /// The cancellation that is nearest to `rate`, of those that full nodes would take now. A replacement
    /// may have to pay more, and a lot's reserve alone may pay less.
    pub fn plan_cancel_of_part(&self, ledger: &dyn Ledger, id: u64, rate: u64) -> Option<Plan> {
        let plan = match self.plan_cancel(id, Some(rate)) {
            Err(Error::BadAmount(_)) => self.plan_cancel(id, None),
            plan => plan,
        };
        let passes = |plan: &Plan| Gate::new(self, ledger).check_plan(plan).is_ok();
        plan.ok().filter(passes).or_else(|| self.plan_cancel_from_reserve(id).filter(passes))
    }
}
