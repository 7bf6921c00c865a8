//! Cancelling. An item may have several versions, and each is a [threat](crate::intents::Threat) on the
//! chains that can still mine it. One transaction usually answers them all.
//!
//! The file holds the owner's wish, and [`Canceller::answer`] plans each transaction for it: those that the
//! owner previews, and those that [`reconcile`](crate::Wallet::reconcile) signs for whatever threat is left
//! or comes back. Only their [allowances](Allowance) differ.

mod all_offers;
mod draft;
mod fees;
mod ordered;
mod parts;
mod recall;
mod spares;

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};

use self::fees::Allowance;
pub(crate) use self::recall::Recall;
use crate::base::{Error, Result, rests_on, spends};
use crate::intents::{Item, Role, Threat};
use crate::plans::{Draft, Funded, Plan, Purse, Spendable};

/// Plans cancellations, each beside the earlier ones of the same order.
pub(crate) struct Canceller<'a> {
    purse: Purse<'a>,
    spent: BTreeSet<OutPoint>,
    evicted: BTreeSet<Txid>,
    /// The change of the earlier ones, each with whether that one is only a standby.
    change: Vec<(Spendable, bool)>,
}
rests_on!(Canceller.purse: Purse);

impl<'a> Purse<'a> {
    pub fn canceller(&self) -> Canceller<'a> {
        let (spent, evicted, change) = Default::default();
        Canceller { purse: *self, spent, evicted, change }
    }
}

impl Canceller<'_> {
    /// Each version gets its answer in advance, which is sent once it can be mined. A live swap has too
    /// small an allowance for that.
    pub fn threats_due(&self, id: u64) -> Vec<Threat> {
        let item = self.activities.get(id).ok().filter(|it| it.is_cancel_asked(self.graph));
        let item = item.filter(|it| it.negotiation.is_none() || self.read(it).is_unopposed());
        item.map_or_else(Vec::new, |item| self.read(item).unanswered())
    }

    /// The cancellation of item `id` that takes back the inputs of `draft`, or else just the `lot`.
    fn answer(
        &self,
        (id, lot): (u64, Option<OutPoint>),
        draft: &Draft,
        allowance: Allowance,
    ) -> Result<Plan> {
        let funded =
            self.fund_within(allowance, id, draft, lot.and_then(|lot| self.spend_reserve(lot)))?;
        let taken = spends(&funded.psbt.unsigned_tx);
        let taken = taken.filter(|&from| Some(from) == lot || draft.spends().any(|it| it == from));
        let (stops, warnings) = self.side_effects(id, taken, &[], "cancellation");
        Ok(Plan { stops, warnings, ..Plan::of(Item::Old(id), Role::Cancel, funded) })
    }

    /// It leaves an offer's opening alone, and so stops nothing that the owner was not told of.
    pub fn plan_unasked(&self, id: u64, threat: Threat, rate: Option<u64>) -> Result<Plan> {
        let draft = match threat.lot {
            Some(lot) => self.draft_withdrawal(lot),
            None => self.draft_rival(threat.txid, &[threat])?,
        };
        self.answer((id, threat.lot), &draft, self.allowance(id, rate)?)
    }

    /// Whether the allowance is too small for any cancellation of a stalled swap.
    pub fn is_too_dear_to_cancel(&self, id: u64) -> bool {
        let plan = self.threat_to_cancel(id).and_then(|threat| self.plan_unasked(id, threat, None));
        matches!(plan, Err(Error::Changed(_)))
    }

    /// The very cancellation that another copy of the wallet made, and that a fork has removed. The chain
    /// gave it without its signatures. Full nodes mostly still hold it, and a new one would evict what that
    /// copy has built on it.
    pub fn plan_removed_cancellation(&self, id: u64) -> Option<Plan> {
        let removed = self.read(self.activities.get(id).ok()?).open_version(Role::Cancel);
        let (txid, known) = removed.filter(|(txid, known)| {
            known.made.is_none() && self.is_all_own(known) && self.view().is_sound(*txid)
        })?;
        let psbt = self.graph.unsigned_copy(&known.tx)?;
        let fee = psbt.fee().ok()?.to_sat();
        let last = self.own_key(&known.outpoints(txid).last()?);
        let change = last.is_some_and(|key| key.branch.is_coin());
        let funded = Funded { psbt, fee, rate: self.fee_estimate(), change };
        Some(Plan::of(Item::Old(id), Role::Cancel, funded))
    }
}
