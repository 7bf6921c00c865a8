//! Signing the cancellations that nobody previews.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Psbt, Txid};

use crate::base::{CANCELLATION_VBYTES, Error, Ledger, spends};
use crate::intents::{Activity, Part, Presigned, Role, Threat};
use crate::plans::{Funded, Gate, Permit, Plan};
use crate::storage::Record;
use crate::wallet::Wallet;

/// The items that had a threat to answer, each with whether that could be done.
type Answers = Vec<(u64, Result<(), Error>)>;

impl Wallet {
    /// Makes a [stand-in](Reader::stand_ins) that providers accept the cancellation of its offer.
    pub(crate) fn adopt_stand_in(&mut self, txid: Txid) -> Option<()> {
        let (id, Presigned { tx, made, moved }) = self.graph.open.iter().find_map(|refused| {
            let found = self
                .reader()
                .stand_ins(*refused)
                .into_iter()
                .find(|it| it.tx.compute_txid() == txid);
            self.graph.txs[refused].activity.zip(found.cloned())
        })?;
        self.enter(id, Role::Cancel, tx, made, moved);
        Some(())
    }

    fn lacks_prompt_ending(&self, item: &Activity) -> bool {
        self.check_unlocked().is_ok()
            && self.endings.lots_without_prompt_ending(item).next().is_some()
    }

    /// The wallet may well be locked by the offer's end. If the gate refuses, a later call tries again.
    fn presign_prompt_ending(&mut self, permit: Permit, id: u64) {
        let Ok(item) = self.activities.get(id) else { return };
        for lot in Vec::from_iter(self.endings.lots_without_prompt_ending(item)) {
            let psbt = self.graph.unsigned_copy(&self.endings.signed[&lot].tx);
            if let Some(Ok(psbt)) = psbt.map(|psbt| self.network.locked_until(psbt, 0)) {
                let _ = self.enter_ending(permit, psbt);
            }
        }
    }

    /// Checks, signs and keeps an ending.
    fn enter_ending(&mut self, permit: Permit, psbt: Psbt) -> Result<(), Error> {
        let checked = Gate::new(&self.purse(), permit.ledger()).check_kept_back(psbt)?;
        let ending = Presigned::of(permit, checked, &self.keys, self.custody.signer()?)?;
        self.issue_paid_keys(&ending.tx);
        self.record(Record::Ending(ending.into()));
        Ok(())
    }

    /// Carries on every cancellation that its owner has asked for. Call it whenever the chain, the
    /// items, the verdicts or the lock have changed. It refuses only if the wallet is not ready to sign.
    pub fn reconcile(&mut self, ledger: &dyn Ledger) -> Result<Answers, Error> {
        let is_open_wish = |id: &u64| {
            let item = self.activities.get(*id);
            item.is_ok_and(|it| it.is_cancel_asked(&self.graph) || self.lacks_prompt_ending(it))
        };
        let mut ids =
            Vec::from_iter(self.activities.unsettled.iter().copied().filter(is_open_wish));
        if self.check_unlocked().is_ok() {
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
                    .purse()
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
        unsettled.filter(|&id| !self.purse().canceller().threats_due(id).is_empty()).collect()
    }

    /// Gives up a live swap that has stalled. What was built on it stops too.
    pub fn cancel_stalled_swap(&mut self, ledger: &dyn Ledger, id: u64) -> Result<(), Error> {
        let permit = self.permit(ledger)?;
        let answered =
            self.answer(permit, (id, self.purse().canceller().threat_to_cancel(id)?), None);
        self.reconcile_with(permit, &[], None);
        self.restate();
        answered
    }

    pub(crate) fn answer(
        &mut self,
        permit: Permit,
        (id, threat): (u64, Threat),
        ordered: Option<u64>,
    ) -> Result<(), Error> {
        let signed = self.check_unlocked().and_then(|()| {
            if let Some(plan) = self.purse().canceller().plan_removed_cancellation(id)
                && self.sign_answer(permit, id, plan).is_ok()
                && !self.reader().read(self.activities.get(id)?).unanswered().contains(&threat)
            {
                return Ok(());
            }
            self.sign_answer(
                permit,
                id,
                self.purse().canceller().plan_unasked(id, threat, ordered)?,
            )
        });
        let is_sent = signed.is_err() && threat.lot.is_some_and(|lot| self.send_presigned(id, lot));
        // A seller with no coin would never get its tokens back. Their next spend ends the swap instead.
        if let Err(Error::InsufficientCoin { .. }) = signed
            && !self.graph.txs[&threat.txid].is_complete()
            && self.activities.get(id).is_ok_and(|it| it.negotiation.is_some() && !it.abandoned)
        {
            self.record(Record::Abandoned { id });
        }
        if is_sent { Ok(()) } else { signed }
    }

    fn sign_answer(&mut self, permit: Permit, id: u64, plan: Plan) -> Result<(), Error> {
        let checked = Gate::new(&self.purse(), permit.ledger()).check_plan(&plan)?;
        let made = checked.made(plan.funded.fee, plan.funded.change);
        self.commit((permit, 0), plan.item, plan.role, &checked, made)?;
        plan.stops.into_iter().for_each(|id| self.record(Record::Abandoned { id }));
        let item = self.activities.get(id)?;
        if let Some(quote) = item.quote.filter(|_| item.negotiation.is_some()) {
            self.record(Record::Attached { id, quote, part: Part::Cancellation });
        }
        Ok(())
    }

    /// Sees to it that each output of a cancelled offer has a signed cancellation that outlasts the loss of a coin.
    fn presign_cancellations(&mut self, permit: Permit, id: u64) {
        let item = self.activities.get(id).ok();
        let Some(item) = item.filter(|item| item.is_cancel_asked(&self.graph)) else { return };
        let open = item.threats(&self.graph).into_iter().filter_map(|threat| threat.lot);
        let may_return = |lot: &OutPoint| {
            let is_sold =
                self.graph.mined_spender(lot).is_some_and(|(_, it)| self.facts().takes(it, lot));
            (is_sold || self.graph.txs[&lot.txid].dead) && !self.facts().is_gone_for_good(*lot)
        };
        let lots = item.offers.iter().map(|(lot, _)| *lot);
        let ended = lots.filter(|lot| self.reader().may_reopen(lot) || may_return(lot));
        for lot in
            BTreeSet::from_iter(open.chain(ended).filter(|lot| !self.reader().has_spare(item, lot)))
        {
            let spare = self.purse().canceller().pay_from_reserve(
                self.purse().canceller().draft_withdrawal(lot),
                self.graph.most_for_spare(&lot),
            );
            let spare = spare.map(|(psbt, fee)| {
                let psbt = self
                    .purse()
                    .canceller()
                    .draft_spare(permit.ledger(), psbt.clone())
                    .unwrap_or(psbt);
                vec![Funded { psbt, fee, rate: fee * 1000 / CANCELLATION_VBYTES, change: true }]
            });
            for funded in spare.unwrap_or_else(|| self.purse().canceller().spend_each_coin(lot)) {
                // If the gate refuses it, the next order tries again.
                let _ = self.presign(permit, id, funded);
            }
        }
    }

    /// Does nothing if the wallet has kept back a cancellation with the same several inputs.
    fn presign(&mut self, permit: Permit, id: u64, funded: Funded) -> Result<(), Error> {
        let Funded { psbt, fee, change, .. } = funded;
        let inputs = Vec::from_iter(spends(&psbt.unsigned_tx));
        let serves =
            |kept: &Presigned| inputs.len() > 1 && spends(&kept.tx).eq(inputs.iter().copied());
        if self.activities.get(id)?.presigned.iter().any(serves) {
            return Ok(());
        }
        let checked = Gate::new(&self.purse(), permit.ledger()).check_kept_back(psbt)?;
        let made = checked.made(fee, change);
        let tx = self.sign(permit, &checked)?;
        self.issue_paid_keys(&tx);
        let cancellation = Presigned { tx, made, moved: checked.moved }.into();
        self.record(Record::SignedAhead { id, cancellation });
        Ok(())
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
        let Some(Presigned { tx, made, moved }) = dearest.cloned() else {
            return false;
        };
        self.enter(id, Role::Cancel, tx, made, moved);
        true
    }
}
