//! Signing the cancellations that nobody previews.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Psbt, Txid};

use crate::base::{Error, Ledger, Result, spends};
use crate::intents::{Part, Presigned, Role, Threat};
use crate::plans::{Permit, Plan, Series};
use crate::storage::Record;
use crate::wallet::Wallet;

/// The items that had a threat to answer, each with whether that could be done.
type Answers = Vec<(u64, Result<()>)>;

impl Wallet {
    /// Makes a [stand-in](Reader::stand_ins) that providers accept the cancellation of its offer.
    pub(crate) fn adopt_stand_in(&mut self, txid: Txid) -> Option<()> {
        let (id, signed) = self.graph.open.iter().find_map(|refused| {
            let found = self
                .reader()
                .stand_ins(*refused)
                .into_iter()
                .find(|it| it.tx.compute_txid() == txid);
            self.graph.txs[refused].activity.zip(found.cloned())
        })?;
        self.enter(id, Role::Cancel, signed);
        Some(())
    }

    /// Checks and signs a cancellation that is kept back. If the gate refuses it, a later call tries again.
    fn sign_ahead(&self, permit: Permit, psbt: Psbt, change: bool) -> Option<Presigned> {
        let checked = self.purse().gate(permit.ledger()).check_kept_back(psbt).ok()?;
        checked.sign_ahead(&self.pen(permit).ok()?, change).ok()
    }

    /// The wallet may well be locked by the offer's end.
    fn presign_prompt_ending(&mut self, permit: Permit, id: u64) {
        let Ok(item) = self.activities.get(id) else { return };
        let prompt = self.endings.lots_without_prompt_ending(item).filter_map(|lot| {
            let psbt = self.graph.unsigned_copy(&self.endings.signed[&lot].tx)?;
            self.sign_ahead(permit, self.network.locked_until(psbt, 0).ok()?, true)
        });
        Vec::from_iter(prompt).into_iter().for_each(|ending| self.keep_ending(ending));
    }

    fn sign_answer(&mut self, permit: Permit, id: u64, plan: Plan) -> Result<()> {
        let series = Series::of(&self.purse().gate(permit.ledger()), plan, None)?;
        let signed = series.sign(&self.pen(permit)?)?;
        self.enter_all(0, signed);
        let item = self.activities.get(id)?;
        if let Some(quote) = item.quote.filter(|_| item.negotiation.is_some()) {
            self.record(Record::Attached { id, quote, part: Part::Cancellation });
        }
        Ok(())
    }

    /// Carries on every cancellation that its owner has asked for. Call it whenever the chain, the
    /// items, the verdicts or the lock have changed. It refuses only if the wallet is not ready to sign.
    pub fn reconcile(&mut self, ledger: &dyn Ledger) -> Result<Answers> {
        let is_unlocked = self.check_unlocked().is_ok();
        let lacks_ending =
            |it| is_unlocked && self.endings.lots_without_prompt_ending(it).next().is_some();
        let is_open_wish = |id: &u64| {
            self.activities
                .get(*id)
                .is_ok_and(|it| it.is_cancel_asked(&self.graph) || lacks_ending(it))
        };
        let mut ids =
            Vec::from_iter(self.activities.unsettled.iter().copied().filter(is_open_wish));
        if is_unlocked {
            ids.extend(self.reader().offers_that_may_reopen());
        }
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let permit = self.permit(ledger)?;
        let answers = self.reconcile_with(permit, &ids, None);
        self.restate();
        Ok(answers)
    }

    /// The same for the items under way and some `others`, within an order. That may have taken the coin
    /// of a cancellation, and the wallet may be locked right after it. If the order cancels the `others`,
    /// their answers take its rate. Its transaction can't tell that, since it also pays for what it replaces.
    pub(crate) fn reconcile_with(
        &mut self,
        permit: Permit,
        others: &[u64],
        ordered: Option<u64>,
    ) -> Answers {
        let ids = BTreeSet::from_iter(self.activities.unsettled.iter().chain(others).copied());
        let (mut tried, mut answers) = (Vec::new(), Vec::new());
        // One answer may settle further threats, or evict an earlier item's answer.
        loop {
            let before = tried.len();
            for &id in &ids {
                while let Some(threat) = self
                    .canceller()
                    .threats_due(id)
                    .into_iter()
                    .find(|it| !tried.contains(&(id, *it)))
                {
                    tried.push((id, threat));
                    let rate = ordered.filter(|_| others.contains(&id));
                    answers.push((id, self.answer(permit, (id, threat), rate)));
                }
            }
            if tried.len() == before {
                break;
            }
        }
        if self.check_unlocked().is_ok() {
            for id in ids {
                self.presign_cancellations(permit, id);
                self.presign_prompt_ending(permit, id);
            }
        }
        answers
    }

    /// The items that can still complete against their owner's wish, with no cancellation in the way.
    pub fn lost_cancellations(&self) -> Vec<u64> {
        let unsettled = self.activities.unsettled.iter().copied();
        unsettled.filter(|&id| !self.canceller().threats_due(id).is_empty()).collect()
    }

    /// Gives up a live swap that has stalled. What was built on it stops too.
    pub fn cancel_stalled_swap(&mut self, ledger: &dyn Ledger, id: u64) -> Result<()> {
        let permit = self.permit(ledger)?;
        let answered = self.answer(permit, (id, self.canceller().threat_to_cancel(id)?), None);
        self.reconcile_with(permit, &[], None);
        self.restate();
        answered
    }

    pub(crate) fn answer(
        &mut self,
        permit: Permit,
        (id, threat): (u64, Threat),
        ordered: Option<u64>,
    ) -> Result<()> {
        let signed = self.check_unlocked().and_then(|()| {
            if let Some(plan) = self.canceller().plan_removed_cancellation(id)
                && self.sign_answer(permit, id, plan).is_ok()
                && !self.reader().read(self.activities.get(id)?).unanswered().contains(&threat)
            {
                return Ok(());
            }
            self.sign_answer(permit, id, self.canceller().plan_unasked(id, threat, ordered)?)
        });
        let is_sent = signed.is_err() && threat.lot.is_some_and(|lot| self.send_presigned(id, lot));
        // A seller with no coin would never get its tokens back. Their next spend ends the swap instead.
        if let Err(Error::InsufficientCoin { .. }) = signed
            && !self.graph.txs[&threat.txid].is_complete()
            && self.activities.is(id, |it| it.negotiation.is_some() && !it.abandoned)
        {
            self.record(Record::Abandoned { id });
        }
        if is_sent { Ok(()) } else { signed }
    }

    /// Sees to it that each output of a cancelled offer has a signed cancellation that outlasts the loss of a coin.
    pub(super) fn presign_cancellations(&mut self, permit: Permit, id: u64) {
        for lot in self.canceller().lots_without_spare(id) {
            for (psbt, change) in self.canceller().plan_spares(permit.ledger(), lot) {
                let inputs = Vec::from_iter(spends(&psbt.unsigned_tx));
                let serves = |kept: &Presigned| {
                    inputs.len() > 1 && spends(&kept.tx).eq(inputs.iter().copied())
                };
                if !self.activities.is(id, |item| item.presigned.iter().any(serves))
                    && let Some(signed) = self.sign_ahead(permit, psbt, change)
                {
                    self.issue_paid_keys(&signed.tx);
                    self.record(Record::SignedAhead { id, cancellation: signed.into() });
                }
            }
        }
    }

    /// Sends a cancellation of the offer on `lot` that was kept back. Says whether one was of use.
    fn send_presigned(&mut self, id: u64, lot: OutPoint) -> bool {
        let Ok(item) = self.activities.get(id) else { return false };
        let is_of_use = |kept: &&Presigned| {
            kept.tx.input[0].previous_output == lot
                && !self.graph.txs.contains_key(&kept.tx.compute_txid())
                && spends(&kept.tx).skip(1).all(|coin| self.reader().is_as_safe_as(coin, lot))
        };
        let dearest = item.presigned.iter().rev().filter(is_of_use).max_by_key(|it| it.made.fee);
        dearest.cloned().map(|signed| self.enter(id, Role::Cancel, signed)).is_some()
    }
}
